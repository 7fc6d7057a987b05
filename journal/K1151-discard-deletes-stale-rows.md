# K1151: `--discard` deleted corrected rows without a message

**Found by** reading, after [K1150](K1150-discard-drops-unerased-rows.md).

**Symptom.** The lost history had corrected rows, deleted them, and erased the new values. A stopped worker had kept their chunk. `--discard` succeeded, and deleted the rows again.

**Cause.** [K520](K520-removed-corrected-rows.md) withholds such rows, because their old values must not return. It asked first only if no lost edit had deleted them, even when the operator was discarding that edit.

**Fix.** Only a deletion that the decision repeats spares the question. `--discard` fails with 409 and names the rows, and `--accept-missing-rows` deletes them.
A first version named 1 of 13 rows, because a successor that spanned an id counted as having its correction. For a discarded deletion, it now must have the row.

**Tests.** `LostDeletionTest.deletedRowsWhoseCorrectionIsErasedDoNotReturn`, which had expected the silent deletion, and `DiscardedDeletionTest.discardNamesTheDeletedRowsWhoseCorrectionIsErased`.
