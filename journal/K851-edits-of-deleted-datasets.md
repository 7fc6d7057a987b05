# K851: after a dataset's name was reused, its earlier deletions counted as complete and erased

**Found by** an independent model tester (history).

**Symptom.** After `dataset delete` and a restore or an import under the same name, `pending_row_count` was 0 while a stopped worker had the vector. A pending deletion became `complete` while a cut-off worker returned the row.

**Cause.** The deletion of a dataset dropped its edits, but its revisions continue. A revision without an edit stands for a request that matched no row.

**Fix.** The tombstone keeps the edits that are not yet acknowledged or erased, as released edits. `EditHistory` joins them with those of the present dataset, and the state of an edit, the acknowledger and the erasure monitor all read that.
The tombstone drops each edit when it is both, also if the name is never used again.

| Rejected | Why |
|---|---|
| Moving the edits into the next dataset, without files | Every reader of edit files would need a special case |
| 404 for the revisions of an earlier generation | Leaves the erasure status wrong, and ends a client's wait with an error |
| Refusing `dataset delete` until the erasure | Deleting the dataset is a way to get rid of the versions that block it |

**Cost.** A catalog field of feature level 2. At level 1, `dataset delete` gets 503 while an edit is pending, for about two minutes at most, and the erasure count is still lost. Once the tombstone has dropped an edit, or if it was merged, its status has a row count of 0.

**Test.** `DeletedDatasetEditsTest`. Its cases of the erasure, the completion and level 1 fail without the fix.
`rowsStayPendingAtFeatureLevel1` shows the remainder at level 1, and is expected to fail.
