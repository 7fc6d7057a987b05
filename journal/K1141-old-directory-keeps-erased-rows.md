# K1141: a directory from before an erasure kept its rows unnoticed

**Found by** an independent model tester (operator).

**Symptom.** A worker started on a copy from before an erasure that the restored catalog had confirmed. Its old chunk became an orphaned file. `pending_row_count` stayed 0, and `orphan export` wrote the deleted rows without `--include-deleted-rows`.

**Cause.** After a recovery a worker keeps every unlisted chunk, and the status compared the orphaned files only with unerased edits.

**Fix.** In a recovered cluster, an erased edit is pending again while a running node has an orphaned file that may hold its rows, by the same rule that had blocked its confirmation. The export relies on that status.
Files of lost imports have higher owner ids than the edit's release, so they do not count.

| Option | Verdict |
|---|---|
| Delete a chunk whose import the catalog knows as committed | It is the last copy of its rows if the successor is missing from the copies too, and the catalog forgets imports after seven days |
| A command that revokes the confirmation | Needs feature level 2, and the status would lag the worker's start |
| Derive it in the status | Chosen |

**Cost.** In a recovered cluster, the status of a dataset with edits always asks all nodes.

**Limits.** The rows count only while a holder of the file runs. A merged edit has lost the number of its erased rows, and counts as one row. The erased edits of a deleted dataset are forgotten.

**Test.** `RestoredErasureTest.directoryFromBeforeAnErasureMakesItPendingAgain`. `directoryFromBeforeAnErasureCountsWhileItsHoldersAreStopped` shows the first limit, and is expected to fail.
