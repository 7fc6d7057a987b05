# K855: an import recreated a deleted dataset without the files that it had skipped

**Found by** an independent model tester (history) as a lead, and confirmed by the test below.

**Symptom.** `dataset import` skipped the held files, the dataset was deleted during the upload, and the commit created it again with only the new files. The command succeeded and said that the dataset held the others.

**Cause.** The command selects its files before it opens the import, and nothing tied the commit to that dataset.

**Fix.** If it has skipped a file, the command compares the dataset's generation before the commit, and aborts the import if that has changed. It compares again with the commit's reply, so a deletion between the two
fails the command as well. The new files are then in the dataset, and repeating the command adds the others.

Aborting open imports with their dataset was rejected: it misses a deletion between the selection and the opening, and needs feature level 2.

**Test.** `ConcurrentImportIT.importThatSkipsAHeldFileIsRefusedAfterTheDatasetIsDeleted`, which fails without the fix.
`failedImportLeavesNoRowsIfTheDatasetIsDeletedJustBeforeTheCommit` shows the remainder, and is expected to fail.
