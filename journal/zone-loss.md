# Losing a zone during a night

**Target.** With one zone of three lost at half of the query capacity, a night takes no longer than one of 0.4.0 without a fault, and the p99 stays below 2 s. **The time is missed.** The p99 holds if all survivors have shards.

Measured once each on six pinned one-core workers with 3M `manifold` rows, on a shared machine. The queries are kNN with k = 100, and every answer was compared with a scan.
The lost zone has the leader, and fails 0.6 s into the build. No query failed.

| Program | Queries a second | Fault | Night, s | p50, ms | p99, ms |
|---|--:|---|--:|--:|--:|
| 0.4.0 | 62 | None | 9.0 | 39 | 87 |
| | | Zone killed | 23.5 | 82 | 450 |
| `43e7357d` | 85 | None | 6.8 | 39 | 125 |
| | | Zone killed | 32.9 | 1,260 | 2,555 |
| | | Zone cut off; its clients stay with it | 26.9 | 83 | 906 |
| With [busy workers](busy-workers.md) | 74 | None | 7.6 | 39 | 109 |
| | | One disk at 5 MB/s | 15.4 | 1,589 | 4,971 |
| | | Zone killed directly afterwards, so that only three survivors had shards | 43.1 | 1,865 | 6,419 |
| `a6466b0d`, with other changes too | 80 | None | 8.2 | 31 | 87 |
| | | Zone killed | **19.4** | 69 | **778** |

The rates differ because each is half of that program's measured capacity.

## What costs most

The guess was the replicas' lack of row files, cells and resident codes. **While the chunks fit the page cache and the standby indexes the heap, it costs nothing measurable:**
a query took 32 ms of processor time before and after the loss. With uncached chunks it is the largest cost, as [36 machines showed](busy-workers.md). Cells and indexes that
must be loaded were not measured.

| Use of the four surviving cores at `43e7357d`, over 32.9 s | Processor seconds |
|---|--:|
| Queries, with their messages | 88 |
| The build, with the rows of the lost zone from chunks | 19 |
| Compilers | 12 |
| Idle, on the two workers with fewer of the lost zone's searches | 9 |

**The floor.** Half of the capacity of six cores is 2.7 to 3 of the four that remain. The build's 19 s thus need 15 s even with perfect balance and no compilation, and the election
adds 3.4 s (calculated). Without a fault, 0.4.0 has three free cores instead of one. Where the processor is the limit, the target therefore needs a night with a lost zone to cost
a third of one of 0.4.0. Here the two cost about the same.

A zone that is cut off costs 5.5 s more before its row files are replaced, because a new leader counts every node as just heard.

## Not built

| Option | Verdict |
|---|---|
| Row files on a second replica | 256 more bytes per row on the network and on disk, beyond the targets for both; no gain with cached chunks |
| A larger reservation for builds during an outage | It moves the delay to the queries, which already exceed 2 s |
| One shared scan for concurrent single queries | Loading codes is 55% of a search, so it may halve a backlog's cost. The gain should shrink with the rows per worker |
| A new leader that asks the workers which peers are silent | At most those 5.5 s |
