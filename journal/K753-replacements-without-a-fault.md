# K753: nights without a fault scan the chunks to replace row files

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3).

**Symptom.** At 2 billion rows on 400 workers, three nights without a fault replaced 142, 24 and 39 row files. One such scan raised every worker's reads from 75 to 214 MB/s for 8 s.

**Cause.** `SourcePlanner` replaced the files of a holder that was *backlogged*, by a prediction of its end, or *late*, by the waits of its callers. The prediction was made halfway through `shards`, from five tasks,
before exports had relieved the holder. A call counted as late even while it delivered rows, and a slow mark from lost races sufficed by itself. Both compared with a fixed estimate of the scan.

**Fix.** [One rule](holder-replacement.md), whose tolerance follows the median holder's measured pass. A backlog is judged only once the median holder has finished, and a holder that delivers rows is not late.

**Cost.** A worker that becomes slow after the pass keeps its row files until then, and until it would need as long again. A holder that is silent but sends heartbeats is replaced after four passes
plus the scan instead of 8 s plus the scan: 28 s instead of 18 with 5M rows (calculated). A machine whose pass takes 2.5 times the median and 8 s more is still replaced, with or without a fault.

**At 300 workers,** a first version without those 8 s [still scanned](holder-replacement.md#measurements) in three of four nights, for one to three holders that were really slow.
So did two nights on 30 workers with 10M rows each, where the 8 s are no obstacle. That part is open. The simulation cannot tell such a machine from the slow worker of [K750](K750-slow-workers.md), so the test bounds the work instead of the decision:
`BacklogReplacementTest.oneSlowHolderMakesAtMostHalfOfTheWorkersScan` is expected to fail, since all 12 workers scan for one holder (ten of ten seeds).

**Tests.** `RebuildWorkTest.rebuildsWithoutAFaultReplaceNoRowFile`, unchanged, which failed on twelve of twelve seeds. `ReplacementPolicyTest` has the rule, and `SuccessiveLossesTest` the backlog.

## At full size

With the final rule, each of the three plain nights on 400 workers still scanned once, during `shards`, for one to four slow machines; 0.5.0 scanned once or twice. The night with prints did not.
On [faster machines](final-run-0.6.0.md), one of three nights scanned, for one machine.

## Does that scan pay?

**It could not, because no builder used it.** A pull left a replaced holder only after 4 s of silence, and a backlogged holder keeps delivering. So it still sent every row of its shards, now to all thieves at once.
Its running shards were duplicated only 8 s after the scan. That fits the 400 workers, where `shards` ended about 30 s after the replacement in two of the three nights.

**Fix.** A call for replaced row files ends after 4 s, whether or not it delivers. A scan takes longer than that, and a shard with few of those rows has them sooner. The holder's running shards are duplicated at once.

| `shards` of 12 workers, one of which becomes five times as slow (simulated, six seeds) | Seconds | Pages that it sent over 6 s after its replacement |
|---|---|---|
| Before | 25 to 43 | 9 to 38 |
| After | 16 to 19 | 1 to 2 |

**The decision stays.** `BacklogTest` runs the real queues on a model of 400 shared cores, with the measured 2.45 s per shard. The median holder ends after 32 s. All figures are simulated, without the replacement itself.

| The slowest holder, against the median | Nights with a scan | Its remaining seconds at the decision |
|---|---|---|
| Up to 2.3 times as slow | 0 of 20 | |
| 2.6 | 4 of 10 | 30 to 33 |
| 3 | 10 of 10 | 32 to 42 |
| 10 | 10 of 10 | 165 to 195 |
| Log-normal speeds with a deviation of 0.25; 0.31 | 0 of 60; 14 of 60 | 28 to 46 |

A scan takes 5 to 8 s there, and 2.7 s of each core. Each replacement thus had over three times its duration to gain, and deleting the rule would let one machine multiply the night. The measured deviations are 0.19 to 0.31,
and the last machines of night 2 built 3 and 5 shards of 11, so **nights on hundreds of such machines will still scan.** The gain on separate machines has not been measured.

**Wrong guess: the prediction overshoots,** since it takes running shards for unstarted when it measures the speed. Counting them as half done moved the limit from 2.6 to 3, but in the simulation it replaced
a holder five times as slow after 26 s instead of 10, and missed one ten times as slow (55 s instead of 27). Not kept.

**Fewer holders are emptied.** A scan in the pass also replaced each holder that would have been 8 s late, although it reads on during that scan. Only the delay beyond the scan now counts. With a pass of 12 s, such a holder
must be 1.9 times as slow instead of 1.7 (calculated). **A replaced holder still builds no shard.** A share for it was not built: it must import each row at twice the cost, so with four of 30 replaced, the others would
serve 1.10 to 1.12 times their rows instead of 1.15 (calculated), and a machine that is really slow would be the last again.

**Tests.** `BacklogReplacementTest` counts the pages, `TaskDispatcherTest.runningTasksOfAReplacedHolderAreDuplicatedAtOnce` has the duplicates, and `ReplacementPolicyTest.scanKeepsAHolderWhosePassEndsDuringIt` the pass.
