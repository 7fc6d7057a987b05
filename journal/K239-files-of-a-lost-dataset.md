# K239: the files of a lost dataset outlive the deletion of its namesake

**Found by** an independent model tester (core), on real processes. Release 0.3.0 deleted these files, and with them any chance to undo a recovery.

**Symptom.** A forced recovery lost the first import of a dataset. The same rows were imported again under that name, and the dataset was deleted. The chunks and labels of the first import stayed.

**Cause.** Nodes keep the files of lost commits until a dataset that predates the recovery is deleted ([K143](K143-test-restore.md)). The new dataset does not predate it.

**Why it stayed open in 0.4.0.** Neither those files nor the recovered catalog name their dataset. So this history cannot be told from one in which the lost import belongs to another dataset, and the deleted one is unrelated.
If every deletion ended the retention, deleting a scratch dataset after a mistaken recovery would destroy confirmed rows; `deletionOfALaterDatasetDeletesOnlyItsOwnFiles` forbids that.
Of the two promises, the one that protects data holds. A fix needs the dataset's name in each chunk, label file and manifest, which was not attempted.

**Fix.** No deletion of a dataset affects such files any more. They are [orphaned files](K254-orphaned-files.md), which the status counts and a command purges.

**Test.** `OrphanedFilesTest.lostImportsOfARecreatedDatasetAreReportedUntilTheyArePurged`.
