# K1102: `recover-deletions --apply` emptied a restored version without a question

**Found by** an independent model tester (changes). The fix of [K1041](K1041-rows-that-a-lost-edit-lacks.md) caused it before any release.

**Symptom.** A file was replaced before the backup, and a later deletion matched no row. After the restore and `--apply`, the version with that file answered with no hit, and the reply counted no deleted row.

**Cause.** The decision deleted all rows of a missed file that the restored catalog has as removed, because the lost history had retired its versions. But the restored catalog serves them, possibly as the only one.

**Fix.** Such a file is treated like a present one: the decision fails with 409, until `--accept-missing-rows` deletes its rows or `--discard` keeps them.

**Not tried.** Retiring those versions instead, which needs a new catalog command.

**Cost.** One more refusal. Once the loss is accepted, the version stays listed without those rows. `deleted_row_count` includes them. The first version counted only those of the last attempt, which one of eight seeds showed.

**Test.** `UnexaminedRowsTest.fileThatALostDeletionHasMissedIsNotServed` now expects the refusal in all cases, and failed before in the one that removes the file before the backup.
