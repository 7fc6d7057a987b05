# K883: after a backup, a recovery listed committed imports as orphans

**Found by** an independent model tester (restore), as a regression of the fix of [K725](K725-backup-hold.md).

**Symptom.** After a backup, a merge and a forced recovery that lost no commit, `orphan list` showed all 66 merged imports. The documented export and import would duplicate their rows.

**Cause.** The hold kept replaced files for six hours instead of a minute, and a recovery marks every unlisted chunk.

**Fix.** A worker does not mark a file that the new catalog holds. A recovery used to drop all holds, which defeated the first attempt; it now keeps their replaced files, and adds no further ones.
A hold also takes only files whose owner predates the backup. Otherwise a restore of that backup would list later imports twice, as their own chunks and as the merged one.

**Cost.** One number per hold. Files that were replaced in the last minute before a recovery are still listed, as in 0.5.0.

**Test.** `BackupHoldTest.heldFilesAreNoOrphans`, both cases of which fail without the fix.
