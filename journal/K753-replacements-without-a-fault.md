# K753: nights without a fault scan the chunks to replace row files

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3). Open.

**Symptom.** At 2 billion rows on 400 workers, three nights without a fault replaced 142, 24 and 39 row files. One such scan raised every worker's reads from 75 to 214 MB/s for 8 s.

**Cause.** `SourcePlanner` replaces the files of a holder that is *backlogged*, by a prediction of its end, or *late*, by the waits of its callers. Both compare with a fixed estimate
of the scan, which every worker pays for. At scale the holders were backlogged; why healthy ones lagged that far is not established.

**Why it is open.** No fix was attempted. These rules are the only relief of a slow holder, so they must change together with [K750](K750-slow-workers.md).

**Test.** `RebuildWorkTest.rebuildsWithoutAFaultReplaceNoRowFile` is expected to fail. Twelve equal workers run up to 20 rebuilds, and with each of twelve seeds one of the first five replaced files.
**There the holder is always late, not backlogged,** and the tasks are slowed while the estimate of the scan is not. Six workers with 13 to 19 shards each, one of them up to five times
slower for part or all of the passes, produced no backlog in 36 runs. The fix needs a test of that rule too.
