# When a holder's rows come from a scan

**Problem.** Only its holder can read a row file, so a slow one delays both barriers. The one relief is a scan of all chunks. The [rules of 0.5.0](K400-replacement-cascade.md#the-leader-decides)
started it too late for a slow worker ([K750](K750-slow-workers.md)), and for healthy ones too ([K753](K753-replacements-without-a-fault.md)). They judged a holder by the age of calls,
against a fixed estimate of the scan, which also served as the timer between scans.

## The rule

A live holder is replaced if it delays the build by more than *chance* plus a scan. Chance is four times the median holder's pass, and at least 8 s. A wait must also exceed four times the one for a quarter of the holders.
A scan takes as long as the last one, and at least the estimate. Down holders and unreadable files are replaced at once, as before.

| Situation | The delay | Judged |
|---|---|---|
| The pass | The rest of its pass, and the time by which sending all its rows would outlast `shards`. Both follow from its median slice. No scan is added, since the cores are idle, but the rest of the pass must itself exceed 8 s | Once half of the holders have finished |
| `shards` | The time for its running tasks and the export of its queued ones. It must also exceed the elapsed time | Once the median holder has finished |
| Silence | The time since it last delivered to two callers, or half of that for one. A slow mark drops the 8 s and the second caller | Always |

In the pass this comes to 2.5 times the median holder's duration if that is 6 s, and 3.7 times if it is 3 s. A scan that is due also replaces every holder whose delay beyond that scan exceeds 8 s.
One scan runs at a time. It ends with the dispatch of its batches in the pass, and afterwards with the replies of half of the workers.

**Thresholds.** Removed: `OUTLIER_FACTOR`, `OUTLIER_MARGIN`, `MIN_RECENT_DURATION`, `MAX_LATE_DELAY`, `LATE_END_RATIO`, `MIN_FINISHED_TASK_COUNT`, `RELIEVED_FRACTION`,
`MAX_BACKLOG_MEDIAN_END`, `BACKLOG_ERROR_FACTOR`, `MIN_BACKLOG`, `WORKERS_PER_BACKLOGGED_HOLDER`, a second `EXPORT_COST`, the factor 1.5 on the scan, and the two timers after one.
Added: `TOLERANCE_FACTOR` and `SHARDS_DURATION_RATIO`. `MIN_DELAY`, the quarter, the 4 s of observation, the 30 s for failing calls and the expiry of reports remain.

## Measurements

66 one-core workers with 5M `manifold` rows each and 50 queries a second, of which four workers had a third of their core. Each figure is one night, measured, and **the columns differ in other changes and in the slow workers.**

| | 0.5.0 | The pass's rule, with a scan by each slice's owner |
|---|--:|--:|
| Until the first replacement, s after the start of the pass | 43, of one of the four | 5.5, of all four and one more |
| `partition`, s | 53.1 | 17.7 |
| The night, s; without a fault | 122; 54 | 69; 48 |

A third of the core left such a worker's build 8% of it, against 65%, because its queries and messages do not shrink.

At 300 workers the first version of the rule still scanned in three of four nights without a fault, for 35, 24 and 8 row files (measured; the last with prints, and in `shards`). The five holders of the first two read their
slices at a third to two fifths of the median speed, and the host withheld 45% of the core from one. But the pass took only 3 to 4 s, so they would have ended 2 to 7 s after the decision (calculated), and the scan took 5 to 8.
Their emptied workers also spoilt the next placement. Hence the 8 s for the rest of the pass. **That version has not been measured on separate machines.**

On 30 workers with 10M rows each, two nights without a fault replaced two and four holders, also before that change. In the second, with cold compilers, one holder at about 2.5 times the median caused a scan of 15 s,
which emptied three lesser laggards too. **Today's rule would probably do the same.** Slow machines and a third of a core overlap: the latter measured about 3 times the median.

| Stricter rule, not kept | Seeds on which a worker with a third of the speed stayed too long (simulated) |
|---|--:|
| None | 0 of 20 |
| Only a holder whose rest exceeds the median pass joins a scan | 1 of 12 |
| That, and 2.75 times the median instead of 2.5 | 3 of 12 |

## Wrong guesses

- **A holder that is slow in the pass stays so.** Among 300 workers, half of the last eight in `shards` had been as fast as the median in the pass.
- **The median wait as the usual one.** A delay of 26 to 50 of 100 holders then replaced them all, as a review of the changed unit test found.
- **The median slice alone.** It gave 2.6 times the median for holders whose progress gave 2.0 to 2.2. The lower estimate now counts.
- **Judging only holders with four finished slices.** The slowest had too few, missed the scan for another, and was then excused by that scan (1 of 8 seeds). It now joins a scan, but starts none.
- **One call of a scan per sort slot.** A leader with one core sends about 1,200 calls a second (from its samples), and 400 workers would need 5,600. Larger batches take 49 to 55 calls instead of 92 to 101 in `RebuildWorkTest`.
- **Each owner scans its slices in one call.** That saved the leader 5,600 calls at 400 workers. But a worker has only four peers for its chunks, and the peers of the replaced ones got up to 46 batches instead of 14.
  They ended 7 s after the median worker. The pass dispatches the scan again, so that idle replicas take over. A scan after the pass still has this tail, until its pulls are hedged.
- **Extrapolating a holder's finished share.** A pause of 3 s at the start of a pass of 4 s would look like a quarter of the speed (calculated). The median slice ignores it.
- **A slow mark as proof.** Three lost races in the training marked an equal worker by chance, and the first wait of 250 ms replaced it. `RebuildWorkTest` failed on four of four seeds. The tolerance now applies to it too.
- **Counting a holder's running shards as finished,** as the stealing does. A holder ten times as slow ended after 25 s against 4.5, and its predicted backlog never exceeded 4 s (simulated).
- **Replacing only the holder that justifies the scan.** The second of two slow holders then caused a second scan, on one of two seeds.
- **A backlog of 8 s plus the scan.** A healthy holder was replaced in the 17th rebuild of `RebuildWorkTest`, whose pass takes 23 s. All three situations now share the tolerance.

## A new leader

It keeps the pass and the shards that live workers have finished. But it had each of their indexes replicated again, to another copyset. A worker now repeats its last reply, and the leader restores only
the lost replicas. With the leader and 2 of 12 workers lost halfway, live workers wrote 335 to 359 index files for 107 to 112 shards (four seeds), instead of 396 and 408 (two seeds; simulated).
The finished shards of the lost workers are built again, which also gives them row files. No shard starts until the scan has ended. With 15 of 300 workers and the leader killed, a night took 66 s against 48 and 50 (measured once).
The new leader took 3.4 s to decide, with a saturated core, and the scan 7 s, of which half was the tail of its owners.

## Options that were not built

All figures are calculated for 5M rows per worker, from 17 ns per byte sent and the profiles of the nights above.

| Option | Cost in every night | Gain |
|---|---|---|
| A second copy of each row file, sent whole | 22 s of core time, and 1.3 GB of disk per version | In a night with a fault, the scan: 2.7 s of core time and 5 s of waiting (measured). In every night, at most the pass's tail of 2 to 4 s |
| The same as a patch | 2.2 s to send a tenth of the rows, about 1.5 s to read the base and write the copy, 2.6 GB of disk traffic, and the same space | The same. A helper's rows would then have to be sent to their builder, or it would have to build them |
| Reading the lost rows by id | None | [No gain](row-file-sources.md#recomputing-lost-rows-routing-against-ids) in core time for one worker of 400, and four times the time for 5% |
| Scanning for a down holder during the training | None | At most the 3 to 6 s of `scan` and `train`. Its row files are refilled after 90 s, so few nights start without them |

A second copy costs each night more than it saves the rare one with a fault.
