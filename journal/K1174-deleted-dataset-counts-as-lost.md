# K1174: a dataset that was deleted just before a restore counts as lost

**Open.** Found by an independent model tester (final check). The fix of [K1113](K1113-lost-dataset-undoes-deletion.md) causes it. No data is lost, and no answer is wrong.

**Symptom.** A person and then the dataset were deleted, and a backup was taken and restored at once. The import that recreated the dataset was refused with "a restore has lost its import". A restore 100 s later did not have that effect.

**Cause.** The workers keep the edit files of a deleted dataset for a minute, and the restore turns them into orphaned files. `LostDatasets` reads those of every earlier generation, also of one whose deletion the catalog has.

**Why it stays.** No fix was built. The tombstone could excuse the generation, but only until the name is reused, so the catalog would have to keep the deleted generations. Without K1113's fix, deleted rows return unasked, which is worse.

**Test.** `LostImportTest.sourceOfADatasetThatWasDeletedBeforeTheBackupIsAccepted` is expected to fail.
