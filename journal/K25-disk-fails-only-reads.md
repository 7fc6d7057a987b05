# K25: a disk that hung or failed only on reads passed the probe

**Found by** the project's own records, and reproduced by an independent model tester (zones).

**How it showed.** With every read of one worker hanging, it stayed alive, and 6 of 8 chunks had two readable replicas after 110 s. In the
simulation, a worker whose reads all failed stayed a replica too.

**Cause.** `DiskProbe` only wrote. A file that failed a read was fetched again onto the same disk.

**Fix.** The probe reads its byte back, bypassing the page cache. If that hangs for 30 s or fails, the worker stops its heartbeats, and its files are
recreated after the repair delay. Reporting no usable space, as for a failed write, would move only the files that something happens to read.

The probe tests the device. A read that hangs on one stored file is [K200](K200-one-file-hangs.md).

**Cost.** One direct read every 5 s.

**Tests.** In `FailedDiskTest`: `replacesAReplicaOnADiskThatHangsOnlyOnReads` and `replacesAReplicaOnADiskThatFailsOnlyReads`.
