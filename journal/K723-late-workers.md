# K723: a decision covered deletions that only added workers knew

**Found by** an independent model tester (operator).

**Symptom.** Four workers were added after the backup, and were down during the restore. `--apply` repeated 11 of 14 deletions. When the workers returned, nothing asked
for another decision, and the next build indexed the three deleted persons again.

**Cause.** There were two. Only members of the restored catalog were awaited. And the decision recorded the id floor, which covered every earlier edit file, seen or not.

## Waiting for workers that the catalog lacks

The leader compares its `cluster.json` with the catalog, and at feature level 2 also [what the reporting nodes know](K1062-erasure-omits-added-worker.md#a-leader-with-an-outdated-clusterjson). While the workers that it lacks, with the silent members, can hold all replicas of a file, it records no orphan report.
A catalog without any worker's report keeps every node waiting. `node remove` accepts such a worker: it registers and removes it, which records the removal.

| Option | Verdict |
|---|---|
| Each node uses its own `cluster.json` | A worker that has run since before the addition has the old list |
| Register the workers at the adoption | They would count for leases, the replica count and the confirmation of the history, which stops writes |
| List them in the catalog | Gives the best error message, but needs feature level 2, and a backup of 0.5.0 restores at level 1 |
| Withhold the reports | Chosen. The error cannot name the workers, so the leader logs them, and `adopt` lists them |

A worker that had registered but not yet reported used to count as reported. It is now silent for the first reports too.

## Covering only the files that were seen

At feature level 2, a report lists all owner ids of its edit files, and the decision records those that it has read. Any other file needs another decision. That catches
workers which the leader's `cluster.json` lacks. Both `--apply` and `--discard` wait for a reported file, since it may be the only successor of a listed one.
At level 1 a decision covers the ids up to the highest that it has seen, so a late file with a lower id stays unnoticed.

A late correction must not overwrite later ones, so it skips the values that those have set. The order of corrections that an earlier decision has repeated comes from their orphaned files;
once these are purged, the late one wins. A row whose later correction is already folded keeps all its values, because the edit file no longer names the columns.

A first design kept the original origin ids in the repeated edit, which orders corrections without the orphaned files. It was dropped before it was written: after a second restore of a
newer backup, that file would have superseded the originals, although it has only the rows of the first backup.

**Cost.** Reads wait for up to three added workers. The catalog keeps one id per decided file.

**Tests.** In `ChangedWorkersRestoreTest`: `datasetWaitsForAddedWorkersThatCanHoldAnEditFile`, `removalEndsTheWaitForAWorkerThatTheCatalogLacks`,
`editFileOfALateWorkerNeedsAnotherDecision` and `correctionOfALateWorkerKeepsItsOrder`.
`editFileOfALateWorkerNeedsAnotherDecisionAtFeatureLevel1` shows the remainder at level 1, and is expected to fail.
