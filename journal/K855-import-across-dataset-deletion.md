# K855: an import recreated a deleted dataset without the files that it had skipped

**Found by** an independent model tester (history) as a lead, and confirmed by the test below.

**Symptom.** `dataset import` skipped the held files, the dataset was deleted during the upload, and the commit created it again with only the new files. The command succeeded and said that the dataset held the others.

**Cause.** The command selects its files before it opens the import, and nothing tied the commit to that dataset.

**Fix.** If it has skipped a file, the command sends the dataset's `generation` with the commit, and the catalog command refuses another one. The command then aborts the import.
At feature level 1 the command cannot carry the field, so the receiving node checks just before it proposes. The client also compares the generation of the reply, which covers that gap and an import without new files.

| Option | Verdict |
|---|---|
| Abort open imports with their dataset | Misses a deletion between the selection and the opening |
| The client reads the generation before the commit | The first fix. A deletion during that round trip still left the new files in a recreated dataset |
| **A condition in the commit** | Chosen |

**Tests.** `ConcurrentImportIT.importThatSkipsAHeldFileIsRefusedAfterTheDatasetIsDeleted` and `failedImportLeavesNoRowsIfTheDatasetIsDeletedJustBeforeTheCommit`,
and `CatalogTest.refusesACommitForTheGenerationOfADeletedDataset`.
