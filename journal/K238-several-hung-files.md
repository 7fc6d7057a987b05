# K238: hung reads of several files exhaust a thread pool (open)

**Found by** a model, while it fixed [K237](K237-hung-reads-exhaust-pools.md).

**Symptom.** Repeated reads of two hung files block all background threads of their worker, so a read of an intact file does not start. A unit test shows it; it was not run on a cluster.
The worker counts as down, so this affects the requests for which it has the last reachable replica.

**Cause.** A blocked read cannot be cancelled, and the pools have fixed sizes. By the code, one file suffices for the reads that `FileReadLimiter` does not cover:
those on the threads of searches, and those of files that stay open, as in `ChunkRowService`.

**Memory,** found by an independent model tester (disks). After 40 abandoned radius scans of one hung chunk of 1,000,000 rows, a worker with 1 GiB of heap did not answer a scan of another dataset. After 40 kNN scans it did.
`InputScan.scanChunk` reserves memory for every possible hit in `BACKGROUND_SEARCHES`, and keeps it while it waits in `FileReadLimiter`, which ignores cancellation. K237's limit therefore fails here with one file.
A wait that ends at cancellation was not tried.

**Attempt.** K237's limit per file passes the test with one hung file, and fails it with two. A lower limit only raises the number of files, and leaves cores idle while one chunk is read.

**Not tried.** Replacing the thread of each overdue read, and refusing new reads of its file. Callers of `BlobStore.checkBlob` would take that refusal for damage, so it needs its own error.

**Tests.** `BlobStoreTest.hungReadsOfTwoFilesLeaveAThreadForOtherFiles` and `FailedDiskTest.radiusScansOfOneHungChunkLeaveMemoryForOtherScans` are expected to fail.
