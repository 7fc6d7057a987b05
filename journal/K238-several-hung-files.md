# K238: hung reads of several files exhaust a thread pool

**Found by** a model, while it fixed [K237](K237-hung-reads-exhaust-pools.md).

**Symptom.** Repeated reads of two hung files block all background threads of their worker, so a read of an intact file does not start. A unit test shows it; it was not run on a cluster.
The worker counts as down, so this affects the requests for which it has the last reachable replica.

**Cause.** A blocked read cannot be cancelled, and the pools have fixed sizes. By the code, one file suffices for the reads that `FileReadLimiter` does not cover:
those on the threads of searches, and those of files that stay open, as in `ChunkRowService`.

**Memory,** found by an independent model tester (disks). After 40 abandoned radius scans of one hung chunk of 1,000,000 rows, a worker with 1 GiB of heap did not answer a scan of another dataset. After 40 kNN scans it did.
`InputScan.scanChunk` reserves memory for every possible hit in `BACKGROUND_SEARCHES`, and keeps it while it waits in `FileReadLimiter`, which ignores cancellation. K237's limit therefore fails here with one file.
A wait that ends at cancellation was not tried.

**Attempt.** K237's limit per file passes the test with one hung file, and fails it with two. A lower limit only raises the number of files, and leaves cores idle while one chunk is read.

**Fix.** `MonitoredDisk` already finds the reads that exceed 30 s. It now refuses further reads of those files, and of all files once four hang, with an error that marks no damage. This covers open files and search threads too.
Meanwhile `BlobStore` runs the remaining reads on one thread each, since hung ones may hold a whole pool. A scan stops waiting for its read and releases its memory.

| Rejected | Reason |
|---|---|
| Refuse all I/O at the first overdue read | Two existing tests require that the worker scans and scrubs its other files, which may be last replicas |
| Replace each blocked thread | The reads of the hung file that queued during the first 30 s would block the replacements |
| Let every caller stop waiting | A late read could write into a pooled buffer that has another owner by then. A scan shares no buffer with its caller |

**Mistake.** That fix first deleted `FileReadLimiter`, which brought K237 back: one hung file blocked a pool for up to 35 s, until its read was overdue, and work that had queued meanwhile stayed blocked.
If the reads held all 16 disk threads, the probe hung too. The test hid this, because it advanced the disk's clock before it read the intact file.
It also failed on a loaded machine: it waited for one read per file, and a submitted read whose thread started after the clock had advanced was refused, correctly.

**Second fix.** The limiter is back for the time before a read is overdue, with one limit per pool instead of one per file. The first concurrent read of a file always starts, and further ones wait while the limit is reached:
12 of the 16 disk threads, or one background thread per core. The background pool has one spare thread, so beyond the limit a read gets its own thread while fewer than four files are being read.
Three hung files therefore leave a thread in each pool, with no timer. A timer was rejected, because a background read takes seconds on a healthy disk too.

**Cost.** Two short critical sections per read (not measured). A node runs up to three more background reads than its pool has threads. While a file hangs and is not yet overdue, each other file has one read at a time.
The measured 1,000,000-row case was not repeated on real processes.

**Tests.** `BlobStoreTest.hungReadsOfSeveralFilesLeaveAThreadForOtherFiles`, `BlobStoreTest.overdueReadsMakeTheDiskRefuseOnlyTheirFiles` and `FailedDiskTest.radiusScansOfOneHungChunkLeaveMemoryForOtherScans`.

## One hung file takes its worker down

**Narrowed.** On three workers, one hung read stopped all imports and builds, even if nothing needed that file.

**Fix.** If the scrubber's is the only running read of an overdue file, the worker keeps its heartbeats, refuses further reads of that file, and reports the replica as missing and failed. Repair then moves it, if there is
another worker. The scrubber has a thread per check and holds nothing else, and it is the usual reader of old input.

**What remains.** Any other hung read still takes the worker down. It can hold a thread of a fixed pool, a memory reservation, a shared load or the lock of the file list, and cannot be cancelled, so a worker that stayed
up would accept work that never ends. Four hung files also still make the worker refuse all reads. A replacement in place was rejected: its commit opens the name under that lock.

**Cost.** On three workers the file has two replicas until the operator moves it away. A hung last replica now counts as lost, like one that fails its reads, so a build that needs it can fail instead of waiting.

**Tests.** `FailedDiskTest.threeWorkersAcceptWritesWhileTheScrubOfOneFileHangs` failed before the fix, and `threeWorkersAcceptWritesWhileTheVerificationOfOneFileHangs` is expected to fail.
`workerWithOneHungFileScansItsOtherChunks` waited for the scrubber's read to take the worker down. It now has that state from a verification, and the new state as a second case.
