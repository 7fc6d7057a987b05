# K732: a restore dropped the rows of a split chunk whose pieces were not seen

**Found by** an independent model tester (recovery).

**Symptom.** A merged chunk was split after the backup, and some pieces moved to added workers. After the restore, while those were down, the dataset fell from
640 rows to 40 and its pinned version was retired. No command was needed, and `verify` passed.

**Cause.** `ChunkRecovery` replaced a lost chunk by any non-empty set of orphaned successors, and took the ids that they did not span as erased.

**Fix.** One function lists the gaps of a chunk: the id ranges that no successor spans and that no committed deletion covers. The leader replaces only chunks without a gap.
For the others it logs the ids, and `recover-deletions` fails with 409 after it has recorded the decision. `--accept-missing-rows` then drops them.
A piece without its column file is a gap too. The leader also waits for [added workers](K723-late-workers.md).

**Cost.** A merged file that was removed and erased after the backup now needs that option; before, its rows were dropped automatically.

| Option | Verdict |
|---|---|
| Only wait for the added workers | A destroyed or purged piece would still be dropped silently |
| Tell an erased piece from an unseen one by its name | Both leave the same files behind |
| Keep the gap as a lost chunk of its own | Needs a command that splits a chunk without its rows, and the operator must still remove the file |
| Refuse the decision itself | The operator would have to give up rows to make the dataset readable |

**Tests.** `ChangedWorkersRestoreTest.splitChunkKeepsTheRowsOfAPieceOnALateWorker` and `rowsOfADestroyedPieceAreDroppedOnlyOnRequest`.
