# K360: an index file is lost together with its codebooks

**Status.** Open. It came with [index patches](index-patches.md).

**Symptom.** All replicas of an index file and all replicas of its version's codebook file are destroyed before either is repaired. If the shard had kept a
codebook, its rebuilt file differs from the catalog's checksum and is discarded. Queries that need the shard get 503 until the next build commits, which the leader submits for the latest version ([K728](K728-restored-version.md)). No row is lost.

A running build fails if one of its codebook files loses all replicas, and the previous version has lost an index file or been retired. It can be submitted again.

**Cause.** A kept codebook was trained on a sample of an earlier version's shard, which no longer exists.

**Why it stays.** The codebook file uses a copyset of the input, which differs from those of index files. Losing both thus takes four to six particular disks in a large
cluster, three of which already lose input ([K4](K4-three-destroyed-disks.md)). A fix would let a shard of a published version change its bytes, its row order and its
manifest entry. The plan `codebooks: train` avoids the issue.

**Test.** `IndexPatchTest.indexIsRebuiltAfterItsCodebooksAreLostWithIt`.
