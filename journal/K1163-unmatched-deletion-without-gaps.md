# K1163: a deletion without matches left no record of the files of a newer backup

**Found by** an independent model tester (operator). It is a remainder of [K1112](K1112-newer-backup-escapes-deletion.md).

**Symptom.** The operator restored an older backup with an unerased edit, and deleted a person who had no row there. After the restore of a newer backup, `--apply` succeeded, and the person was served.

**Cause.** An edit without matches wrote no file while an unerased edit blocked the orphaned files. But that edit predated the recovery, and so had no gaps.

**Fix.** It leaves a deletion of no row unless the last edit has the current gaps, which is the rule for dropped files too (`EditScope.coversMissedFiles`).

**Cost.** One edit file and revision per dataset and recovery, if the first edit after it has no matches. It needs feature level 2.

**Test.** `LostImportTest.unmatchedEditAfterAnOlderBackupLeavesARecordDespiteAnUnerasedEdit`, which failed before.
