# K1113: the edits of a lost or recreated dataset protected nothing

**Found by** an independent model tester (operator). It is a remainder of [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** A dataset was created after the backup, and a person was deleted. After the restore, the routine import created it again, with that person.
And if a dataset was deleted, recreated and edited after the backup, the restored one served the person.

**Cause.** An edit file is named after its dataset's generation, and only a decision about that generation reads it.

**Fix** of the first case. The first dataset of a name has a predictable generation in each epoch. A commit into a dataset from after the recovery reads the orphaned edit files with those keys (`LostDatasets`), and refuses a file that they have matched.

**Rejected.** Reading the edit files of every unknown dataset: an edit in one dataset would refuse the file in all others.

**Cost.** While such files exist, each commit into the namesake lists and reads them. That was not measured. The refusal also holds for a dataset that is deleted and imported again after a restore that lost some of its edits.

**Open.**
- The refusal ends with the purge of those files, and begins only once a worker has reported them, some seconds after the restore.
- A recreated dataset has a generation that the restored catalog cannot predict, since it depends on the lost file ids. Its edits cannot be repeated either: the same row ids name other rows in the restored namesake.
  A fix would search for the generation, and demand a decision that empties the files with those hashes. That was not built.

**Tests.** `LostImportTest.sourceOfALostDatasetIsRefused` failed before. `deletionInARecreatedDatasetConcernsItsRestoredNamesake` is expected to fail.
