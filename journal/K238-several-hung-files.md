# K238: hung reads of several files exhaust a thread pool (open)

**Found by** a model, while it fixed [K237](K237-hung-reads-exhaust-pools.md).

**Symptom.** Repeated reads of two hung files block all background threads of their worker, so a read of an intact file does not start. A unit test shows it; it was not run on a cluster.
The worker counts as down, so this affects the requests for which it has the last reachable replica.

**Cause.** A blocked read cannot be cancelled, and the pools have fixed sizes. By the code, one file suffices for the reads that `FileReadLimiter` does not cover:
those on the threads of searches, and those of files that stay open, as in `ChunkRowService`.

**Attempt.** K237's limit per file passes the test with one hung file, and fails it with two. A lower limit only raises the number of files, and leaves cores idle while one chunk is read.

**Not tried.** Replacing the thread of each overdue read, and refusing new reads of its file. Callers of `BlobStore.checkBlob` would take that refusal for damage, so it needs its own error.

**Test.** `BlobStoreTest.hungReadsOfTwoFilesLeaveAThreadForOtherFiles` is expected to fail.
