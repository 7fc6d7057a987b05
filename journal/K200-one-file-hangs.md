# K200: one file whose reads hung stalled builds, verification and the scrubber

**Found by** an independent model tester (core).

**Symptom.** Reads of one chunk replica blocked, while the rest of its disk worked. A build of 1 s ran for over 300 s without a waiting reason, another dataset's build
waited behind it, `verify` did not reply, and that worker's scrubber stopped. The worker stayed `alive`.

**Cause.** [The probe](K25-disk-fails-only-reads.md) reads only its own file.

**Fix.** `MonitoredDisk` records the running reads. One that spans seven probes, at least 30 s, counts as a hung disk: the worker logs the file's name and counts as down
until the read ends. Counting probes instead of time keeps a paused process from being taken for a hung one.

That alone left three gaps, and caused a regression:

- The worker refused all scans and chunk reads of queries, also of readable files whose last replica it had (found by an independent model tester (storage)).
  It now refuses those only while the probe itself hangs.
- A hung `open` was not recorded (the same tester). It now counts as a read. [K236](K236-one-hung-write.md) added writes, fsyncs, renames and deletions.
- The scrubber stayed blocked, and the tester's script still failed that check. It now waits 10 s for a check, starts the next beside it, and skips files whose
  check is still running. Checks have their own threads, since a build's reads of the hung file can block all background threads.
- Reads of a mapped cell file were not recorded, although its uncached regions are read with `pread` (found by reading the code). Those reads now pass through the monitor.
  Copies from the mapping do not: a truncated file raises an asynchronous `InternalError`, which could leave a finished read recorded.
  They touch only regions that were cached at most 2 s ago, and a page fault that hangs blocks the next safepoint, and with it the heartbeats (not tested).

**Rejected.** Only marking the file as damaged. A blocked read cannot be cancelled, so its thread, task slot and caller stay blocked, and repair would reread the file first.

**Cost.** One such file takes its whole worker out, so a cluster of three workers accepts no import or build until the operator moves the file away and restarts that worker.
Its calls that last over 30 s fail, and each query or scan that needs the hung file itself blocks one more of its threads, up to [a limit](K237-hung-reads-exhaust-pools.md).
Each read adds and removes an entry of a concurrent map. Up to four checks of the scrubber overlap on a very slow disk, and four hung files stop it.

With the fix, the tester's script saw both builds commit within 70 s of its start, the corrupt file repaired, and all replicas leave that worker (one run).

**Tests.** `FailedDiskTest.replacesAReplicaIfOnlyItsFileHangs`, `FailedDiskTest.scrubberContinuesAfterAFileThatHangs`,
`FailedDiskTest.workerWithOneHungFileScansItsOtherChunks` and `MonitoredDiskTest.recordsReadsThatBypassAMapping` fail without the fix. `MonitoredDiskTest` also guards against false alarms.
