# K1040: after a restore, a late worker's file reverted a correction

**Found by** an independent model tester (operator). It is a remainder of [K723](K723-late-workers.md).

**Symptom.** Rows were corrected twice, and both corrections were folded. After a restore and `--apply`, a worker returned with the first file of the earlier one. The second `--apply` set its values again, without a message.

**Cause.** A decision covered files by their owner ids, and the first file of a correction has another one than its rewritten successor. The order of corrections was also compared only if the first decision had repeated one, which folded ones do not need.

**Fix.** A decision now covers the origin ids of its corrections, so no other file with them is undecided or repeated, even after a purge. That needs feature level 2; at level 1 the bound of the decided ids already includes them.
A correction that no earlier decision saw is also compared with the folded rows of the decided ones.

**Cost.** One id in the catalog per lost correction.

**Test.** `ChangedWorkersRestoreTest.firstFileOfAFoldedCorrectionDoesNotUndoALaterOne`.
