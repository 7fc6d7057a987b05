# K846: after the loss of a correction's file, no erasure of its dataset completes

**Found by** the test of the recovery from [K844](K844-lost-edit-file.md).

**Symptom.** The corrected file is removed and a build has committed, but `pending_row_count` does not reach 0.

**Cause.** An edit is released only once its file has been rewritten without its values, and later edits wait for it. `EditMerger` cannot read the lost file.

**Fix.** A file that nobody has holds no value. The leader asks the replicas of such a file whether it exists, even damaged, and if none has it, all members. Once all deny it, the release passes over that file.
It stays listed, so a copy that returns is rewritten as usual. If a merge fails, its files with stale values are now rewritten one by one, since the lost file would fail its whole group each time.

An empty replacement was rejected: it would drop for good the ids that protect a restored catalog.

**Cost.** While a correction awaits its rewrite, three calls every 5 s, each of which lists a worker's files. The release needs feature level 2.

**Tests.** `LostFileTest.erasureCompletesOnceNoChunkNeedsALostCorrection`, and `lostCorrectionDoesNotKeepTheValuesInTheOtherFilesOfItsMerge`, which fails without the rewrites one by one.
