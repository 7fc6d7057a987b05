# Simulating restores against a model

**Problem.** Restores were tested one feature at a time, and independent testers found their bugs in combinations.

**Design.** `RestoreModelTest` draws deletions, corrections, file removals, builds, exports, drains and added workers around two restores per seed. Most added workers are late,
and in half of the restores the others keep running. The model is a map from id to person that knows no restore, since the operator applies every lost edit.
Only the rows of a removed file may return. `-Dgngtree.restore.first-seed` and `last-seed` select the seeds; CI runs four.

**Results** (simulated).

| Run | Outcome |
|---|---|
| The first 70 seeds | One wrong answer, a [further case of K520](K520-removed-corrected-rows.md). Four false alarms: a running worker deleted the garbage of its own history, which the file monitor compared with the restored catalog |
| 172 seeds afterwards, on two versions of the test | No wrong row. Three logged that a rebuilt index file differs from the original. In the one that was traced, the version had also lost its codebook file ([K360](K360-lost-codebooks.md)) |
| The fixes of K721 and K732 reverted | 12 of 16 seeds fail. All that were examined fail on the dry runs of K721 |
| Only that of K732 reverted | None of 16 seeds fails. Probably a piece rarely has all its replicas on late workers, so only the scripted tests cover it |

It was not run with the fix of K722 reverted, imports no rows after the first backup, and never discards.
