# K1140: a decision forgot the erasure of rows that the lost history had rewritten

**Found by** an independent model tester (core).

**Symptom.** After a restore and `recover-deletions --apply`, `pending_row_count` was 0 while a stopped worker had the old values of 50 corrected rows. With `--discard`, the same held for deleted rows.

**Cause.** Only a listed edit awaits its erasure. A correction that the lost history had folded into its chunk needs no repetition, so the decision recorded no edit. `--discard` never recorded one,
although erased rows and values do not return.

**Fix.** Before it records the decision, `EditRecovery.recordErasedRows` commits an edit without ids that counts those rows. After `--apply` they are the folded rows, since the repetitions count all others.
After `--discard` they are the edited rows outside the chunks that still have their files from before the recovery. Such edits exist at feature level 1 too.

Counting the folded rows in the repeated correction was rejected: it does not cover `--discard`, and a later decision reads a repetition as proof that the pending values were applied.

**Cost.** One more revision, whose file needs its replicas also for `--discard`, and a pending count until the orphaned files are purged. `--discard` reads no rows, so it also counts those of a rewritten chunk that it serves again.

**Tests.** `RestoredErasureTest.rewrittenRowsOfALostEditStayPending` and `discardedEditsWhoseRowsReturnAreNotPending`.

**The cost on real processes.** An independent model tester (operator) ran `--discard` with one of three workers down, after a lost deletion that had matched a lost import. It failed for lack of a third replica, and the dataset stayed at 503; before the fix it succeeded.
The fix stays, since a false confirmation is worse, and `--apply` and every other write have the same need.
