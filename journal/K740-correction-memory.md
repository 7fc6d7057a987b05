# K740: one correction of many rows ended every worker

**Found by** three independent model testers (stress, edits, clients). The first also found K745, which has the same cause.

**Symptom.** After `update-rows` set 1,000 bytes in 3 million rows, a query, a compaction or an export ended the workers with `OutOfMemoryError`, again after each restart.

**Cause.** There were two. `CorrectedRows` copied the value once per row, for every searched shard, outside the pools. And a chunk without columns has up to 2 million rows, so whatever expanded its corrections allocated gigabytes, while it reserved by the stored column file.

**Fix.**

- `CorrectedRows` is gone. `Corrections.findValue` returns the one stored value, and a filter tests each distinct value once. A mask gets one bit per row when a filter first names a corrected column.
- `ColumnSizes` bounds the expanded size from the id sets. Compactions, exports, unindexed searches and builds reserve by it.
- A chunk whose corrections exceed 1,048 bytes times the rows of a full chunk with columns is *oversized*. The leader splits it without applying an edit, so a retained version does not delay that. New builds wait for the split, and new exports get 503. Merged files are divided at their boundaries. A recovery writes such a chunk in parts too.
- An update gets 413 if it sets more than an import of those rows could have.
- Splitting needs feature level 2. Below it, an update that would make a chunk oversized gets 409. For what 0.5.0 has left, `MemoryBudget.checkAffordable` refuses work above half the heap with 413, which also fails a running build, so that the split can follow.

**Options.**

| Option | Why not |
|---|---|
| Refuse every update that enlarges a chunk | At dimension 2 that allows 20 bytes per row of the documented 1,000 |
| Never fold such a correction | The erasure of old values would never end |
| Stream column files of up to 2 GB | Export parts, restores, build partitions and unindexed segments all assume a bounded chunk; each would need its own slicing |
| Split merged files with `FileRegrouper` | My first version. A recovery could then not write their chunk in parts, and would have been refused forever |
| Split inside the update | Impossible while a build runs, and no help for stored corrections |

**Cost.** The vectors of an oversized chunk are written once more. A filter on a corrected column looks up each corrected row instead of reading an array. A split waits for running builds and open exports, and so do the builds and exports behind it.

**Tests.** `CorrectionsTest` and `LargeCorrectionTest`. I ran five of the latter's tests without the fix. Four failed; the fifth covers a restore after a split.
