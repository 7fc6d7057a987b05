# The calls of a query on 400 workers

**Problem.** In [a night at 2 billion rows](time-table-0.5.0.md), the queries' messages took 10% of every worker's core, three times as much as searching. A CPU profile of 66 workers is flat:
the interactive network thread has 1.6 s per night, the relay threads 0.3 and the tunnel most of the rest. A request has about 400 bytes, or 7 microseconds at 17 ns per byte, so only the number of calls matters.

## Calls by cause

Per kNN query with k = 100, on the [synthetic manifest](routing-at-scale.md#method) of 2 billion `manifold` rows and 400 workers. Searches and relays are counted with the real router; the other rows are calculated from the code.

| Cause | Calls in 0.5.0 |
|---|---|
| Searches | 166 with consecutive shards. With 5% or 18% of the shards on random workers, as after stealing, 1.15 or 1.46 times as many |
| Relays | 17 to 21 |
| Pings | 4, at 50 queries a second to 60 nodes |
| Progress checks | One per call that takes over 300 ms; not counted on real machines |
| Measurements, leases, pins | None without a fault. A query reads its node's own catalog |

A burst of 40 probes makes at most one call per worker and step, every 10 s: under 1% of the calls. It sets the p99 by its slowest worker's search time. On 66 workers, that was 212 of 237 ms in the median, and 1,298 of 1,349 ms at worst.

## Changes

| Change | Gain by itself |
|---|---|
| **Relays by the golden ratio of the node's index.** The index modulo 20 has three values for 60 evenly spaced nodes of 400, so those 60 also relayed every query | The busiest relay serves at most 7 receiving nodes instead of 20 (counted). That had been about 150 calls a second on one core (calculated) |
| **Neighbouring subtrees on one worker.** Siblings are ordered along a nearest-neighbour path | 136 workers instead of 149, and 14 groups instead of 15 (counted, 200 probes with an assumed bound). Only a build without row files places everything anew |
| **The nearest workers first,** for a single kNN query during a build | 148 calls instead of 183, and 730 shards instead of 1,000 (below). In the simulation, 468 calls instead of 778 |
| **No ping to a peer that has replied within 10 s** | Without it, the spread relays would add 8 pings per query (calculated) |

None was timed by itself on separate machines. On 66 workers a query reaches 64, so they cannot show these gains. On 300 workers with 1.5 billion rows and all four, the median single query reached
127 workers during a night and 159 before it, presumably owing to the nearest workers. Four nights without a fault had a p99 of 0.58, 1.06, 2.12 and, with prints, 0.94 s (measured; the third moved 35% of the rows).

## A tighter bound

The bounds are those of the 10th neighbour among 200 million generated rows, which stands for the 100th among 2 billion. Means of 48 probes, with consecutive shards:

| Before the last step | Squared bound, of the true one | Calls to workers | To relays | Shards |
|---|--:|--:|--:|--:|
| The nearest shard | 1.25 | 166 | 17 | 1,000 |
| All shards of its worker, in the same step | 1.16 | 150 | 16 | 885 |
| Then the 8 next shards, as for prints | 1.05 | 138 | 18 | 743 |
| **Then all remaining shards of those shards' workers** | 1.03 | 130 | 18 | 730 |
| The same for 16; for 32 | 1.01; 1.00 | 126; 125 | 19; 20 | 708; 704 |
| The true bound for free | 1 | 124 | 15 | 692 |

The chosen step costs a round trip, of about 30 ms during a night on 300 workers, judging by the medians of the steps. An idle cluster therefore omits it, and so does a burst, whose latency is the p99.

**What stands in the way.** Even the true bound leaves 124 workers, because the ball does intersect their cells. Calls cannot fall by more than a third without a smaller cluster or an inexact answer.

## Options that failed or were not built

| Option | Result |
|---|---|
| Routing down to the subtrees | 3% fewer workers, for 2.7 ms instead of 0.15 |
| Improving the path by 2-opt | No gain |
| Regions by recursive bisection along principal directions: of the second level's nodes; of the subtrees | **154 and 289 workers,** against 149. I had expected compact regions to win, but a query enters whole cells of the tree |
| One relay per group, and one message for the calls that arrive while another is outstanding | Calculated: at 18 calls a second of 40 ms, 17% fewer messages. But a call waits behind a slow one, and each relay would handle 400 calls a second, which is half of its core |
| Smaller messages | Calculated: under 2% of a call's cost |

**Tests.** `RelayGroupsTest.noWorkerRelaysForMoreThanTwiceItsShareOfTheReceivingNodes`, `NearestWorkersTest` and `ExtraSearchWorkTest.workersThatAnswerSearchesAreNotPinged` fail without their changes. `SubtreeOrderTest` checks only the path.
