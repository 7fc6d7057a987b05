# K1070: hedges prolonged an overloaded night

**Found by** the [fourth series on 30 workers](faults-on-30-workers.md#the-fourth-series): 29,000 to 86,000 hedges and about 4,700 index loads in a night at 1.7 times the capacity.

**Status.** Narrowed: there are fewer hedges, but no fewer index loads or full collections.

**Cause,** from that series' samples (measured). The searches of hedges took only 0 to 7% of a core, and the mean worker was a fifth idle. The indexes that they loaded were the cost: nearly every shard cache
held about 1,270 MB instead of 600, and the sampled worker's live heap was 1.6 to 1.9 GB of 2.2. The night had 371 full collections, of about 0.4 s. Such a pause outlasts the hedging delay, so all queries
in flight hedge, the substitutes load the paused worker's indexes, and pause in turn. The budget did not apply, because two nodes of each scatter are free. The same overload without a build ran no standby search.

**Fix.** While a node's single queries wait in its queue or are refused, it hedges or avoids a worker only after a stall of 5 s, the longest hedging delay that existed already. That covers searches, relays, unindexed rows and
small measurements. A progress check that failed earlier is repeated first. Errors, refusals and the leader's decisions move calls as before. No constant was added, and none could be removed:
the delays that follow the median still time the progress checks.

Meanwhile a call also counts as overdue, for the leader's probes and shedding, only after a failed progress check. The check came later than the report, so a worker with a mere queue shed its shards.
Applying that outside an overload too was a mistake: a worker with a slow disk confirms its progress, and `SlowWorkerTest.overdueSearchesRevealASlowDiskWithoutABuild` failed. Its failure on seed 2 had [another cause](K1120-slow-mark-lost-in-a-hang.md).

| `QueryOverloadTest`, simulated | Seeds | Hedges | Answers of 3,000 |
|---|--:|---|---|
| Before | 6 | 339 to 420 | 484 to 589 |
| The stall of 5 s alone | 6 | 265 to 329 | 452 to 547 |
| Both | 10 | 22 to 334, median 41 | 438 to 623 |
| The second rule also outside an overload; not kept | 12 | 21 to 151 | 464 to 677 |

With 16 of 30 workers paused for 1 s in turn, the first rule alone gave 0 to 17 hedges in 10 s instead of 152 to 365 (simulated, three seeds). The simulation has no heap, so it cannot show the loop itself.

| Option | Why not |
|---|---|
| Hedge only while the median call is short, or the target has no backlog | Queries queue at the slowest worker, so the median worker probably looks idle |
| The target refuses a standby search whose index is not resident | It cannot tell a hedge from the failover after a kill, which would fail for 5 s. That needs a new message |
| The target waits before it loads | It then counts as stalled, and its own shards move |

**Cost.** In an overload, a paused or blocked worker delays the admitted queries by 5 s instead of about 1 s, until the leader moves its shards.

**Measured on 30 workers,** in one night at 250 queries a second: 14,690 search hedges, against 19,367 and 30,281 before, and 6,506 measurement hedges against about 16,000. **The 3,749 index loads and 251 full collections
were unchanged,** so hedges of paused workers are not the only cause of the loads, and perhaps not the main one. The leader made 19 slow marks and 30 shedding steps. Their share, and that of refused calls, was not counted.

**What remains.** A refused search still goes to substitutes. A worker that the leader marks as slow has all its running calls hedged at once, and a pause of 3 s can cause that mark.

**Tests.** `OverloadHedgeTest.shortPausesOfWorkersCauseNoHedge` fails without the first rule. `QueryOverloadTest` failed on its default seed with the first rule alone, at 1.31 times the usual calls per answer.
`ScatterTest.refusedCallReachesNoStandbyInAnOverload` is expected to fail, and covers the refused searches but not the slow marks.

Two simulated tests were not kept. With the preloading stopped, 30 workers loaded 10 and 17 indexes in 10 s of overload, but 11 and 13 at a normal load, for the hedges of the simulation's random stalls (two seeds).
Pauses of 3 s in the flood of `OverloadHedgeTest` caused no slow mark and no standby search (one seed).
