# K67: a torn Raft write stopped the cluster

**Found by** an independent model tester (power).

**How it showed.** A power loss kept the second page of an unfinished log write but not the first. The coordinators called their logs damaged
and waited for a forced recovery.

**Cause.** Any valid record after an invalid one counted as damage, but one write holds many records, and its sectors land in any order.

**Fix.** The end of the open segment is a torn write if a sector that still has its preallocated zeros lies before the next valid record.
A flipped bit leaves no such sector. A disk can also zero an fsynced sector, so a log is damaged whenever it ends below an entry in
`applied-history`; a member applies only what it has fsynced. That also exposes damage to the last records, which used to pass for a torn write.

That first fix left a gap: `applied-history` is fsynced once a second, and omits entries that were acknowledged but not yet applied. Zeros in
those have the bytes of a torn write. So `flushed-index` (`FlushMarker`) now records the end of the log after each fsync, and is fsynced itself before Ratis advances its flush
index, from which all acknowledgements and commits follow. It is lowered before a truncation. Ratis has no callback after a flush, but it awaits a future of the state machine
there, whose `get` writes the marker; `FlushMarkerTest` fails if a release of Ratis changes that.

A marker that is itself damaged proves nothing, and `applied-history` is then the only evidence. Writing the marker beside the log's fsync, to save time, would not work: a
marker ahead of the log would again fit both a torn write and damage.

**Failed attempt.** With the second fsync alone, `SlowCoordinatorDiskIT` had no leader for 180 s: the first flush of a term took 6.3 s, and the watchdog deposed each leader after 5 s.
That limit, and the leader's wait for a commit, now grow with the [election timeout](K17-slow-fsync.md).

**Cost.** Two fsyncs in sequence per commit instead of one; concurrent commands still share them. One small new file.

**Tests.** `MemberStorageTest.tornWriteOfSeveralRecordsIsDropped` and `zerosInPlaceOf…` (three), and `FlushMarkerTest`.
