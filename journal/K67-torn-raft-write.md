# K67: a torn Raft write stopped the cluster

**Found by** an independent model tester (power).

**How it showed.** A power loss kept the second page of an unfinished log write but not the first. The coordinators called their logs damaged
and waited for a forced recovery.

**Cause.** Any valid record after an invalid one counted as damage, but one write holds many records, and its sectors land in any order.

**Fix.** The end of the open segment is a torn write if a sector that still has its preallocated zeros lies before the next valid record.
A flipped bit leaves no such sector. A disk can also zero an fsynced sector, so a log is damaged whenever it ends below an entry in
`applied-history`; a member applies only what it has fsynced. That also exposes damage to the last records, which used to pass for a torn write.

**What remains.** `applied-history` is fsynced once a second. Zeros in an entry that was acknowledged in the last second before a power loss, or
just before any crash and not yet applied, give the same bytes as a torn write. The member then counts as an old copy, which the rejoin rule
tolerates on one disk. Recording the fsynced length would close that at a second fsync per commit, and was not built.

**Cost.** None measured. `applied-history` is now deleted together with a discarded log.

**Tests.** `MemberStorageTest.tornWriteOfSeveralRecordsIsDropped` and `zerosInPlaceOfAppliedEntriesAreDamage`.
