# K1164: a second recovery ended the refusal of a lost dataset's sources

**Found by** an independent model tester (operator). It is a remainder of [K1113](K1113-lost-dataset-undoes-deletion.md).

**Symptom.** A restore lost a dataset with a deletion, and an import created it again. After another recovery, the edited source was appended, although the orphaned edit files still existed.

**Cause.** `LostDatasets` read those files only for a dataset from the current epoch.

**Fix.** It reads those of all epochs before the one in which the dataset was created. The cost of K1113 thus lasts until the purge.

**Test.** `LostImportTest.sourceOfALostDatasetIsRefused` with a second recovery, which failed before.
