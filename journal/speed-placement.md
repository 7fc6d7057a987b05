# Placing by speed, and moving work only when that pays

**Problem.** In a night at [2 billion rows](time-table-0.5.0.md), workers built 4 to 16 shards each, 14 to 18% of the rows moved, more each night, and the last worker ended 8 to 14 s after 90%.
Any idle worker stole a shard. Each stolen shard splits a region, whose rows then leak to its siblings on other workers in every later night, and whose queries call one more worker.

## What the machines do

Measured on 66 one-core machines with 5M rows each, from the spans of ten nights. A worker's throughput is its shards, corrected for the bytes that it sent and received, divided by its time.

| | |
|---|---|
| Deviation of the logarithm within a night | 0.19 to 0.31 |
| Correlation between consecutive nights, and between others | 0.2 to 0.55, and about 0.2 |
| Correlation between a night's pass and its time per shard, two nights | 0.39, 0.50 |
| Workers below 0.75 of the median over all ten nights | 5 of 66 |

**Most slowness lasts one or two nights,** so no placement removes the tail. A worker at half the speed is relieved in one of two ways, and both cost others about nine times what it saves (calculated, at 24 ns per byte):

| One shard of 430,000 rows | Saves the slow worker, core seconds | Costs others |
|---|--:|--:|
| Another worker builds it | 0.4 | 3.5 |
| Its replica goes to another copyset | 0.1 | 0.9 |

Both therefore pay only for the few workers that set the end.

## Design

1. **Shares.** The leader keeps a moving average of each worker's throughput in wall time, from the passes and the phases `shards`. Each sample counts by its duration, and the median counts as one further night.
   A factor of 2.2 restarts the average. It lives in memory: until a new leader has its own samples, the rows that the workers hold stand in.
2. **Loads are costs.** A received row counts twice. A new worker thus fills over several nights instead of being the last in the first.
3. **A tolerance.** A worker sheds rows only above 1.13 times its share, or [to one as far below](K1000-new-workers-stay-empty.md), and then down to 1.03. Subtrees go to a worker that has an adjacent one, so they leave in runs.
4. **Stealing.** A shard leaves the holder of its rows only if the holder would end after the median worker, and after the thief with the import, even if all its running tasks ended now. Tasks end in bursts of three, so any less optimistic estimate steals by chance.
   The export itself must end sooner too, so the last task stays.
5. **Replicas.** Each request names the *laggards*, the latest 5% of the workers if they would end after 1.4 times the median, and as many with a share below 0.7. The builder picks another of its four copysets, which its later shards keep. This needs feature level 2.
6. A live holder whose row files are replaced builds no shard, and has under half a share in the next night.

## Simulated

The real dispatcher, `SubtreePlacement`, `WorkerShares` and copysets ran against a model of shared processors, with lasting and nightly differences in speed. It is not part of the project. It reproduced the growth of the moved rows, from 13.3 to 15.5% in five nights,
but its tails are longer than real ones. Means of four nights on six seeds and 400 workers, or 20 seeds and 66:

| | 400: `shards`, s | Moved rows, % | Runs of subtrees per worker | 66, recalibrated: `shards`, s | Moved rows, % | Whole replicas, % |
|---|--:|--:|--:|--:|--:|--:|
| Before | 43.0 | 14.0 | 6.5 | 44.5 | 15.0 | 9.9 |
| 1 to 4 | 42.4 | 10.4 | 2.8 | 45.3 | 12.5 | 7.5 |
| 1 to 5, laggards from 1.3 and up to 10% | 35.1 | 9.2 | 2.4 | 40.4 | 11.5 | 14.0 |
| The same up to 5% | | | | 41.1 | 11.9 | 11.4 |

With a fifteenth of 400 workers at a third of their speed from one night on, that night took 104 s before, 88 with 1 to 4, and 77 with 5. A first build took 60.5, 58.4 and 56.6 s.
On 200 workers, the runs per worker were 3.1, without the tolerance 3.8, and without the preference for adjacent subtrees 5.3. Neither changed the time.

## Measured

One run each, with many other changes beside these, so only the counts can be attributed.

| Program | Workers | Stolen shards, % | Moved rows, % | Replication, B/row | `shards`: half, 90% and last worker, s |
|---|--:|--:|--:|--:|---|
| 0.5.0 | 66 | 8.2 | 11.9 | 29 | 32, 38, 45 |
| Before this change, after a night with slow workers | 66 | 10.6, 8.5 | 17.3, 14.6 | 35, 31 | 32, 34, 36 and 29, 31, 33 |
| The first version, after an overloaded night | 66 | 4.0, 6.5, 3.9 | 13.3, 13.6, 13.4 | 41, 38, 43 | The third: 30, 35, 37 |
| Shrunk averages, laggards from 1.4, from a first build on | 300 | 1.4, 0.6 | 8.2, 8.7 | 39, 39 | 23, 27, 32 and 22, 25, 31 |
| Laggards up to 5%, 10M rows per worker | 30 | 4.3, 4.9 | 7.7, 8.3 | 32, 30 | 57, 62, 64 and 46, 57, 63 |

Stolen shards are inferred from the shard numbers in the spans. **On 66 workers the phase got no shorter.** With four of them at a third of their core, a night took 69 s instead of 0.5.0's 122, together with the [replacement](holder-replacement.md) of their row files.

On 300 workers, the last shard of both nights was a late export. One connection needs 4 to 5.5 s for a shard, which its idle builder then finishes in 1 s, so the rule now counts that duration. That has not run on real machines. A late holder also keeps all its slots:
in the model that left the time as it was, and stole 2.5% of the shards instead of 3.8%. Without any stealing, the model's phase took 47 s instead of 43, but its median worker ended 2 s sooner.

`Place subtrees` took 0.8 to 2.6 s there, with all workers idle. Routing 26,000 centres one by one took two thirds of its processor time, and allocated about 600 MB. Siblings are now routed together. The dispatcher itself takes 0.2 ms of the leader's core per shard.

**The third night on 300 workers moved 35% of the rows,** and the placement was suspected. The root had changed. Retrained locally on the same rows, it moves 0.8 to 1.1% of them to another child in most nights, but 11.3% in that one.

| `manifold`, 24 nights of 0.5% | Nights in which over 5% change their child of the root | The most, % |
|---|--:|--:|
| 1.5B rows of the generator's seeds 1 and 0 | 1 and 9 | 11 and 21 |
| 2B rows | 0 and 7 | 1 and 23 |

No placement avoids those moves, and the tree must stay. With a stable tree, noise of 25% and 1% of the workers emptied each night, the placement moves 3.8% of the subtrees in the first night, and 1.4 to 2.4% in the next nine (`SubtreePlacementTest`).

**A replacement costs two nights.** On 30 workers, four holders that were replaced on cold JVMs made one night move 23% of the rows. The next refilled them beside two dead workers, and moved 22%.

**What remains** is a holder that turns slow in that night, since it must build or send each row. At 10M rows per worker, the [load limit](build-barriers.md#the-load-limit) of 1.1 also binds: in the second night, a third of the workers
were idle for 15 to 22 s. About 10% of all replicas lacked the previous index there.

## What failed

- **Wrong guess: better placement shortens the tail.** Changes 1 to 4 move a quarter fewer rows, and leave the time as it was. Only the replicas shortened it.
- **A planner of copysets on the leader,** which gave each worker replicas in proportion to its share, was built and removed. Beside the laggards it gained nothing, and 5% with very slow workers.
- **Stealing only by the standbys of a shard's parent,** which can send patches, gained nothing: the late holder is in that copyset, so the thief picks another.
- **Preferring near workers** as thieves or receivers saved 1 to 2% of a query's calls in the model. Not kept.
- **Trusting the last night.** The first average started from the held rows, and restarted at a factor of 1.65. Workers that had been slow for one night then had 4 shards, and ended after 10 of 37 s.
- **Laggards from 1.3, up to 10%.** On the real machines, replication rose from 29-35 to 38-43 bytes per row, which costs every core about 1.3 s. That fits a list that chance kept full.
- **Listing only the current targets as slow.** A worker whose slow mark ended during the build then got its usual replicas. A sweep of `SpeedPlacementTest` found that on one of 16 seeds.

**Thresholds.** Removed: the exponent, the maximum weight and the minimum measured duration. Added, eleven: four of the average, the tolerance, the cost of an import, the duration of an export, two of a laggard and two of the spared workers.

**Tests.** `SpeedPlacementTest` counts stolen shards and replicas in the simulation. `TaskQueuesTest`, `SubtreePlacementTest` and `WorkerSharesTest` cover the rules.

## The bounds of `SpeedPlacementTest`

The test had been loosened three times. Its two bounds are again those of its first version, but its worker stays four times as slow instead of three.

With a factor of three, the first night failed on 3 of 12 seeds. **One cause was the product's:** each started export counted as half done, so a laggard left the list as soon as it was relieved. It no longer counts;
`TaskQueuesTest.laggardStaysOneWhenItStartsExports` failed without that. Letting running shards use the list of the worker's latest request as well changed 14, 13 and 14 replicas to 11, 14 and 15, and was not kept.
With both, the first night failed on 1 of 19 seeds, but the second on 5.

**That factor is wrong for the simulation,** which slows neither the disk nor the network with it, and gives each export a core of its own. The worker's throughput was 0.45 to 0.65 of the median on three of the failing seeds,
and that of an equal worker fell to 0.59 by chance. The shares [deliberately](#what-failed) do not tell these apart after one night.

An independent model reviewer judged the factor of four weaker than the first version. `workerWithAThirdOfTheSpeedShedsReplicasAndShards` keeps the factor of three as an expected failure of K750.
It tries up to 20 seeds, because a single one would pass after most unrelated changes.
