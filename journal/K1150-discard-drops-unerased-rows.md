# K1150: `--discard` dropped deleted rows that a file still had

**Found by** an independent model tester (operator). Release 0.5.0 has it too.

**Symptom.** After a backup, one row of a chunk was corrected, 40 others were deleted, and the chunk was compacted. After the restore, `recover-deletions --discard` succeeded without the 40 rows,
and the worker then deleted the intact chunk that had them. Without the correction they returned.

**Cause.** The decision replaces a chunk whose successor has a [folded correction](corrections.md#a-restored-catalog-k460). It read the chunk itself only for id ranges that no successor spans and no deletion explains,
and it counted the discarded deletions as explanations.

**Fix.** The new chunk keeps each row that only an orphaned edit has deleted, unless this decision repeats that edit. The rule also holds for a later `--apply`, which must not drop what an earlier `--discard` has served.
`GapFinder.findOmittedIds` finds those that the successors lack. The rewriter copies them from the old chunk and sorts the result by id.

They count as erased only if the leader finds the chunk lost and every replica confirms that it lacks a file of it. Otherwise the decision fails with 409 and names them, unless `--accept-missing-rows` is given:

- if no running worker can read the chunk,
- at feature level 1, whose workers cannot interleave two files,
- if the chunk has their values from before an erased correction ([K1151](K1151-discard-deletes-stale-rows.md)).

| Option | Verdict |
|---|---|
| One source per run of deleted ids, which level 1 can express | Each source reads and reserves the whole file, so scattered rows take quadratic time |
| Keep the chunk, and serve its old values | The successor stays visible, so the next decision would drop the rows. Erased values would return |
| **A source with a set of ids** | Chosen |

**Cost.** `erasure.rewrite` has a new field at level 2. Such a rewrite reserves twice the memory. The deciding node loads the successors that span a discarded deletion, and the leader checksums their chunks.
A stopped replica delays such a discard, even if it has deleted the chunk too.

**Not covered,** by reading. Rows return only from the listed chunk, whose copy on a stopped worker counts only if the restored catalog lists it as a replica. If the chunk is lost, rows that only an older
successor has are neither served nor named. That file stays until it is purged, and `orphan export` reads it.

**Tests.** `DiscardedDeletionTest`.
