# K237: hung reads blocked uploads, and scans of other datasets

**Found by** an independent model tester (core).

**Symptom.** After 240 row reads, a worker whose reads hung did not reply to an upload that it only had to forward. After four scans of one hung chunk,
a worker did not reply to a scan of another dataset.

**Cause.** A hung read keeps its thread. The row reads held all 16 disk threads, which also validated uploads, and the scans held all background threads.

**Fix.** Uploaded rows are validated, and labels encoded, on threads that never read a blob. `FileReadLimiter` lets the reads of one file through the `BlobStore` use
half of the disk threads, and one background thread per core, which leaves one. Further reads of that file wait on virtual threads. The fix of [K238](K238-several-hung-files.md) has changed that limit.

**Cost.** A map update and a semaphore for each such unit of work (not measured). Uploads are validated on one thread per call.

**Tests.** `FailedDiskTest.workerWhoseDiskThreadsAreBlockedForwardsRowsAndLabels` and `BlobStoreTest.hungReadsOfOneFileLeaveAThreadForOtherFiles` fail without the fix.
