# K1142: workers on copies counted as witnesses of lost edits

**Found by** an independent model tester (operator).

**Symptom.** Two of three workers got their copies at a restore, and the third started late. `--apply` repeated nothing, and queries returned rows that were deleted after the copies were made.

**Cause.** A restored dataset waits while the workers without a report can hold all replicas of an edit file. A worker on a copy or an empty directory reported that it had none, although its former directory had one.

**The difficulty.** The files of such a copy equal those of a cluster that stopped when the copy was made, which must answer with one worker missing. No rule on contents tells the two apart.

| Option | Verdict |
|---|---|
| Wait for all workers | One dead worker would stop every restored dataset |
| Count a worker only if it has applied a revision after the backup | A copy may be made up to six hours after the backup |
| Count only a process that has run since before the restore | After a power loss this waits for all workers |
| An option for the operator | The default would stay unsafe |
| Recognize the copy by its inode | Chosen |

**Fix.** A worker's directory has a stamp whose name depends on the inode and the creation time of its lock file, and on the number of directories. If it does not match at a start, the worker creates the marker
`replaced-directory`, and its report says so. While any worker is silent, such workers count as possible holders too. The marker is deleted once the leader's catalog was never recovered, has all reports, or has an earlier
report of that worker. A disk that is replaced after the worker has reported thus stops no dataset.

**Cost.** A field in the report, at feature level 2. After a restore from copies, the datasets wait until the missing workers are adopted or removed. A file system without stable inodes causes only that wait.

**Limits.** A block-level snapshot keeps its inodes, and is not recognized. Nor is a copy that `cp -a` or `rsync` writes over the existing directory, as an independent model tester (operator) showed with `cp`: the lock file stays. No file can reveal that, since `rsync` leaves equal files untouched, so the procedure now deletes the rest of the directory first. A copy of a worker that was added after the backup counts as a witness, because it joins like a new worker. At feature level 1 every report counts.

**Tests.** `RestoredWorkersTest.datasetWaitsForTheLastHolderOfAnEditFile`, `datasetWaitsForAnAddedWorkerBesideTwoCopies` and `datasetDoesNotWaitForFewerWorkersThanReplicas`, and `DataDirectoriesTest.newCopiedAndOmittedDirectoriesCountAsReplaced`.
`datasetWaitsForTheLastHolderBesideTwoSnapshots` shows the first limit, and is expected to fail.
