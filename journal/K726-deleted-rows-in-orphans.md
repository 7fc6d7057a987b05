# K726: deleted rows of a lost import counted as erased, and returned through `orphan export`

**Found by** an independent model tester (operator).

**Symptom.** Rows were imported and deleted after the backup. After `--apply`, `pending_row_count` was 0 while three workers held them, and the documented export and import served them again.

**Cause.** The decision dropped the ids that no listed chunk had, and committed no edit. An orphaned chunk records neither its dataset nor its ids, so the export cannot filter it.

**Fix.** The repeated edit counts those rows, whether deleted or corrected. The ordinary erasure check then keeps them pending, and names the orphaned files, until those are purged.
Only the count is recorded: the ids would hide real rows after a restore of a newer backup. This needs no new command, so it works at feature level 1.

`orphan export` refuses files that are older than an orphaned edit file, or that block the erasure of any dataset, unless it gets `--include-deleted-rows`. [K881](K881-export-of-compacted-orphans.md) dropped the comparison of their ages.
The first condition also covers datasets that the catalog lacks, and the second holds after the edit files are purged.

**Cost.** The refusal is conservative: an edit of another dataset can cause it.

**Not built.** Deriving the ids of an orphaned chunk. They depend on the order of the lost commits, and on files that those skipped.

**Tests.** `UncommittedEditTest.editedRowsOfALostImportArePendingUntilThePurge` and `OrphanCommandsIT.lostImportWithDeletedRowsIsExportedOnlyOnRequest`.
