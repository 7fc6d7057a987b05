# K1113: the edits of a lost or recreated dataset protected nothing

**Found by** an independent model tester (operator). It is a remainder of [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** A dataset was created after the backup, and a person was deleted. After the restore, the routine import created it again, with that person.
And if a dataset was deleted, recreated and edited after the backup, the restored one served the person.

**Cause.** An edit file is named after its dataset's generation, and only a decision about that generation reads it.

**Wrong guess.** "A recreated dataset has a generation that the restored catalog cannot predict, so a fix must search for it." The key is a bijection of the generation, and `Catalog.recoverGeneration` inverts it.
For the key of another name, the result is a random 64-bit number, which is below the current epoch with a probability of about 10^-10 per epoch (calculated).

**Fix** of the first case. A commit into a dataset from after the recovery reads the orphaned edit files of its namesakes from earlier epochs (`LostDatasets`), and refuses a file that they have matched.

**Fix** of the second case. The edit files of a later generation await a decision about the restored dataset, like its own. They cannot be repeated, since the same row ids name other rows.
So each counts as a deletion of no row that [has missed](K1041-rows-that-a-lost-edit-lacks.md) the files with its hashes: `--apply` names those and fails with 409, `--accept-missing-rows` empties them, and `--discard` keeps them.

**Rejected.** Reading the edit files of every unknown dataset: an edit in one dataset would refuse the file in all others.

**Cost.** While such files exist, each commit into the namesake lists and reads them. That was not measured. The refusal also holds for a dataset that is deleted and imported again after a restore that lost some of its edits.
A restore that undoes the deletion of a dataset needs a decision if a namesake was edited since. Both fixes need feature level 2.

**Open.**
- The refusal ends with the purge of those files, and begins only once a worker has reported them, some seconds after the restore.
- The decision concerns only the files in which the successor had an edited row. It misses a successor that was deleted too, whose edit files are archived.

**Tests.** In `LostImportTest`, `sourceOfALostDatasetIsRefused` and `deletionInARecreatedDatasetConcernsItsRestoredNamesake` failed before. `decisionAboutARecreatedDatasetConcernsOnlyTheEditedFile` and `sourceOfALostRecreatedDatasetIsRefused` were written with the fix.
`deletionInARecreatedDatasetConcernsTheFilesThatItLacks` is expected to fail.
