# K753: nights without a fault scan the chunks to replace row files

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3).

**Symptom.** At 2 billion rows on 400 workers, three nights without a fault replaced 142, 24 and 39 row files. One such scan raised every worker's reads from 75 to 214 MB/s for 8 s.

**Cause.** `SourcePlanner` replaced the files of a holder that was *backlogged*, by a prediction of its end, or *late*, by the waits of its callers. The prediction was made halfway through `shards`, from five tasks,
before exports had relieved the holder. A call counted as late even while it delivered rows, and a slow mark from lost races sufficed by itself. Both compared with a fixed estimate of the scan.

**Fix.** [One rule](holder-replacement.md), whose tolerance follows the median holder's measured pass. A backlog is judged only once the median holder has finished, and a holder that delivers rows is not late.

**Cost.** A worker that becomes slow after the pass keeps its row files until then, and until it would need as long again. A holder that is silent but sends heartbeats is replaced after four passes
plus the scan instead of 8 s plus the scan: 28 s instead of 18 with 5M rows (calculated). A machine whose pass takes 2.5 times the median and 8 s more is still replaced, with or without a fault.

**At 300 workers,** a first version without those 8 s [still scanned](holder-replacement.md#measurements) in three of four nights, for one to three holders that were really slow.
So did two nights on 30 workers with 10M rows each, where the 8 s are no obstacle. That part is open, and has no test, since the simulation cannot tell such a machine from the slow worker of [K750](K750-slow-workers.md).

**Tests.** `RebuildWorkTest.rebuildsWithoutAFaultReplaceNoRowFile`, unchanged, which failed on twelve of twelve seeds. `ReplacementPolicyTest` has the rule, and `SuccessiveLossesTest` the backlog.

## At full size

With the final rule, each of the three plain nights on 400 workers still scanned once, during `shards`, for one to four slow machines; 0.5.0 scanned once or twice. The night with prints did not. The bug stays open.
