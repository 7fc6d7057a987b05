# Shedding the searches of a slow worker

**Problem.** Almost every query needs every slow worker ([K750](K750-slow-workers.md)). Only a worker that had failed a probe of its disk or link, or lost races of a build, could lose its searches. One with a slow
processor confirms the progress of each search, so it kept them all. Its callers' hedges and diversions came and went within a second, on replicas that had to load the index each time.

## The rule

A caller reports a worker whose kNN search needs a progress check, after at least 300 ms and twice the caller's median, or is refused. Overdue and lost searches of any type count as before. The leader evaluates the reports once per heartbeat interval.

| Rule | Reason |
|---|---|
| A caller reports checks and refusals only while its median call is within a quarter of the 300 ms | Otherwise the substitutes have no spare capacity, and the worker with the most work is late first ([K935](K935-shedding-without-spare-capacity.md)) |
| A worker is late in a period if it has three times the mean worker's reports | In a general overload, moving searches only adds work |
| Once its late periods exceed the others by four, each further one sheds a quarter of its shards | The reports of one pause span up to three periods |
| The first quarter returns after 30 s without that, and the others six periods apart. The quarters are fixed by the index's name | The substitutes know their shards from the heartbeat reply, and keep those indexes as serving ones |
| At most a tenth of the workers shed, or one. Down and [starting](K951-slow-rolling-restart.md) workers count too | A substitute's search costs more, and its index takes memory |
| A worker that counts as slow and is late sheds all at once | As in 0.5.0 |

A worker that sheds anything is also the last choice as a relay and for measurements. Below feature level 2 the heartbeat reply has no quarters, so a worker keeps its searches until it has reached all four.

The class has six numeric constants, and `SlowSearchNodes` had two. The thresholds of `Scatter` and `HedgePolicy` remain, so **this work did not reduce their number.**

## Results

Simulated: 30 workers, relays, 10 kNN queries a second, and two workers whose search steps take 0.3 s. The p99 of the 200 queries from 10 to 30 s after the slowdown, in ms, on five seeds:

| Program | p99 |
|---|---|
| Before | 2,161, 1,095, 2,612, 1,021, 1,293 |
| Four *consecutive* late periods | 618, 983, 640, 804, 1,042 |
| **Late periods minus the others** | 37, 647, 34, 513, 650 |

The first version was slow because few queries leave periods without a report, each of which restarted the count. The later programs also place subtrees differently, and have [K751's fix](K751-hedge-feedback.md).
With two blocked workers, the p99 of the first 10 s was 500 to 991 ms before and **501 to 2,337 now,** and that of the next 20 s 472 to 2,338 before and 33 to 502 now.

On 66 separate workers with 5M rows each, of which four had a third of their core, a night's p99 was 1.05 s against 1.94 s with 0.5.0 (measured once each). The leader shed nothing there, because those workers still answered
within 300 ms. So that gain is due to other changes, and **that run says nothing about shedding.**

On 300 separate workers, two nights without a fault shed nothing. In a third, which moved 35% of the rows and saturated the cores, seven late workers shed 1 to 3 quarters each and a slow one all; its p99 was 2.1 s.
The latency had risen before the first of those seven, but whether shedding helped or harmed is not known. A night that lost 15 workers and the leader had 1.9 s, and no failed query (measured once each, before the two corrections).

**At first each quarter took 30 s to return.** `BusyWorkerTest.probeOfOverASecondMarksAWorkerAsSlowUnlessItIsBusy` then failed on three of six seeds, because a recovered worker still had no search after a minute.

**A failure on 30 separate workers with 10M rows each.** An earlier night had left four workers without shards, so others held more than their memory serves. With two more dead and no build, the p99 was 36 s; it had been 0.8 s
in an earlier run with even shards. Five workers shed up to three quarters each, onto substitutes that were saturated too. The limit then counted quarters, and not the down workers. It now counts workers, the down ones included, which allows no
further shedding in that state. How much of the 36 s was due to shedding is not known, and **the new limit was not measured.** The leader still does not know whether a substitute has memory for the index.

The figures above precede the rule about the median call.

**Limits.** A worker that gets less than about one search a second is reported too seldom to shed, unless it counts as slow. Where the median call takes over 75 ms, a worker with a slow processor keeps its searches, as in 0.5.0.

## Options not built

| Option | Why not |
|---|---|
| Shares in proportion to the speed that a build measures | It moves searches that are in time to replicas without row files, and knows nothing between builds |
| Each caller divides its calls by their latency | Hundreds of callers would disagree, so every replica would need every index |
| All shards or none | It moves four times as many shards for a worker that is only a little too slow |

**Tests.** `SearchSheddingTest` has the rules. `ExtraSearchWorkTest.workerWithASlowProcessorShedsItsSearchesAndAddsFewCalls` allows 10% more searches and no further index load; without shedding, the worker still gets all its calls.
