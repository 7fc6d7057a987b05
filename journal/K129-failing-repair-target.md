# K129: repair waited for a target that could not write the file

**Found by** an independent model tester (storage). **Fixed.**

**Symptom.** With a worker over a quota or a file size limit, a file never regained its replicas, and a drain never ended, although other workers had space.

**Cause.** The leader replaces a target only if it reports too little space. Such a limit shows neither in the free space nor in the probe of one byte, and repair prefers the emptiest worker.

**Fix.** After a failed write, `WriteFailures` limits the reported space to the size that the file had reached. Repairs, drains and rebuilds of shards all choose by that number. The limit ends 15 s after
the last failure, or once a file of that size is stored. New chunks and shards (`BlobReplicator`) and restored chunks (`ChunkRepair`) already moved to another worker after a failure.

**Cost.** After a single write error, a worker can count as full for 15 s. Without a spare worker, builds wait and new imports can be refused meanwhile.

**Tests.** `FileSizeLimitTest`.
