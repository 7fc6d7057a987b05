# K200: one file whose reads hung stalled builds, verification and the scrubber

**Found by** an independent model tester (core).

**Symptom.** Reads of one chunk replica blocked, while the rest of its disk worked. A build of 1 s ran for over 300 s without a waiting reason, another dataset's build
waited behind it, `verify` did not reply, and that worker's scrubber stopped. The worker stayed `alive`.

**Cause.** [The probe](K25-disk-fails-only-reads.md) reads only its own file.

**Fix.** `MonitoredDisk` records the running reads. One that spans seven probes, at least 30 s, counts as a hung disk: the worker logs the file's name and counts as down
until the read ends. Counting probes instead of time keeps a paused process from being taken for a hung one.

**Rejected.** Only marking the file as damaged. A blocked read cannot be cancelled, so its thread, task slot and caller stay blocked, and repair would reread the file first.

**Cost.** One such file takes its whole worker out, so a cluster of three workers accepts no import or build until the operator moves the file away and restarts that worker.
Each read adds and removes an entry of a concurrent map. Reads of cell files through a memory mapping are not recorded.

With the fix, the tester's script saw both builds commit within 90 s of its start, and all replicas leave that worker (one run). Its scrubber stays blocked.

**Tests.** `FailedDiskTest.replacesAReplicaIfOnlyItsFileHangs` fails without the fix. `MonitoredDiskTest` guards against false alarms.
