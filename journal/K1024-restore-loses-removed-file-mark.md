# K1024: after a restore, a removed file brought back a deleted person

**Found by** a model's reading of [K602](K602-deletion-misses-rows.md), and reproduced in the simulation only.

**Symptom.** A file is removed and erased before the backup. A later deletion of one of its persons matches no row. After the restore and `recover-deletions --apply`, a copy of the file was appended.

**Cause.** That deletion only marks the file as `removed_before_edit` in the catalog. It writes no edit file, so no worker can report it.

**Fix.** A recovery marks the removed files as an edit does, since nothing shows that none was lost. Like the mark itself, this needs feature level 2.

**Cost.** After a restore or a forced recovery, a file that was removed and erased before it needs `--allow-duplicates` to return.

**Test.** `ReturningFileTest.deletionWithoutMatchesOutlastsARecovery`.
