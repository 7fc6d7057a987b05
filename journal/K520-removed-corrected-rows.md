# K520: removed rows returned without their correction

**Found by** a simulation of [K460](corrections.md#a-restored-catalog-k460), whose remainder it is.

**Symptom.** A worker stops. Rows of one of its chunks are corrected, their file is removed, and the last version with them is retired. The catalog is then restored
from before the removal. After `recover-deletions`, the rows were served with their old values, even with `--apply`. The same happened if the rows were deleted instead, and that was discarded.

**Cause.** The edit file is rewritten without the values once no chunk needs them, so that they do not outlive their rows. The chunk has no successor that could have them.

**Fix.** No file has the new values, so the rows can only be withheld. The rewritten edit file still has their ids. The decision looks for live rows among those whose
chunk is intact but older than the correction, and which no successor with that correction spans.

- If the lost history has deleted them, `--apply` deletes them again. So did `--discard`, until [K1151](K1151-discard-deletes-stale-rows.md).
- Otherwise the decision fails with 409 and names them, and the dataset stays undecided. `--accept-missing-rows` deletes them.

The first version examined only intact chunks. `RestoreModelTest` then found a lost merged chunk that was assembled from its pieces, one of which predated an erased correction.
Such ids now count as a [gap](K732-split-chunk-loses-rows.md), from the first to the last of them in that piece.

| Option | Verdict |
|---|---|
| Delete them unasked | Their successor may merely be on a stopped worker |
| Refuse `--apply`, with no way on | Leaves only `--discard`, which serves the deleted rows too |
| Record removals as edits | Would spare the question, but needs another kind of section and its own recovery, and does not help with files of 0.5.0 |

**Cost.** The rows count as deleted, not as removed. Their chunks are checksummed during the decision.

**A lost chunk.** At first a chunk that was lost at the decision was not examined, because a deletion must read its rows. A copy that appeared later had the old values. Such a chunk is now treated like one whose successors
lack rows: the decision fails with 409, and `--accept-missing-rows` replaces the chunk by what the successors have, which can be nothing. A late copy is then an orphaned file.
So a restore from before the correction and the removal of a file always needs that option, where `remove-file` used to do. Deciding again when the copy appears was rejected, since a read could come first.

**Tests.** `LostDeletionTest.rowsOfARemovedFileDoNotReturnWithTheirOldValues` and `deletedRowsWhoseCorrectionIsErasedDoNotReturn`, and `ChangedWorkersRestoreTest.pieceWithErasedOldValuesCountsAsMissing`
and `lateCopyOfARemovedChunkDoesNotReturnItsOldValues`. Its late worker must be one that the catalog does not list as a holder, since the decision waits for those.
