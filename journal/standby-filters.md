# Standby filters

A replica that did not build a shard has only its rotated codes. It widened every interval of a box by each row's Euclidean error, and read each remaining row from an input chunk on
another worker ([K500](K500-overload-after-a-loss.md)). Three filters were built, and a build's `plan.standby_filter` selects one. **The default is `axis_errors`.**

| Filter | What another replica gets |
|---|---|
| `codes` | Nothing new. This is 0.5.0's index, and the only choice at feature level 1 |
| `axis_errors` | Index format 3, with a second error byte per row: the largest offset of the decoded point on any input axis. The encoder rotates each residual back |
| `exact_cells` | The second replica fetches the builder's cell file, 65 bytes per row. The third has only the codes |

## The question for separate machines

With two of 30 workers dead, the standard load's 2% of partial boxes raised the p99 from 0.4 s to 40 s. Which filter on the other
replicas ends that at the lowest cost to the night? One machine cannot answer: its page cache holds all chunks, so a remote row costs no disk read, and a
copied byte costs no network or TLS time. The smallest cluster that is known to show the collapse has 30 one-core workers with 10M rows each.

## Set-up

One cluster of 30 workers in five zones and 3 coordinators, each with one AMD EPYC core, 4 GiB and TLS. None had AVX-512. Its traffic runs through tunnels on that core, and the machines' speeds vary.
It had 300M `manifold` rows at first, and 324M after 16 nights. `benchmarks/measure-cluster` sent the standard load at 40 queries a second. Release 0.5.0 made the first build, and the
nodes were then upgraded to 0.5.0 plus only the changes described here. It cost 53 core-hours. All figures are measured unless marked otherwise.

Each run below compared at least 24 distinct queries, a quarter of them partial boxes, with a full scan. All 4,812 compared answers were equal.

## Queries with two workers dead

Each figure is one load of 60 s, which began about 20 s after the kill. Pair A is workers 4 and 16, and pair B is 8 and 25, with other queries. The bursts of 40 kNN queries set the p99.

| Program and filter | Pair | All up: p50, p99 ms | Two dead: p50, p99 ms | Slowest partial box, s | Remote rows | Failed queries |
|---|---|---|---|--:|--:|--:|
| 0.5.0 | A | 62, 695 | **46,900, 81,900** | 85 | not counted | 242 |
| Bounded work at level 1 (`codes`) | A | 58, 708 | 119, **2,841** | **55** | 14,080,000 | 0 |
| `axis_errors` | A | 55, 740 | 56, 819 | 2.2 | 1,578,000 | 0 |
| `exact_cells` | A | 54, 1,014 | 55, 848 | 0.3 | 114,000 | 0 |
| `axis_errors` | B | 51, 642 | 52, 802 | 1.1 | 876,000 | 0 |
| `exact_cells` | B | 62, 588 | 58, 740 | 1.9 | 890,000 | 0 |

- Both new filters keep the p99 within 1.3 times that with all workers up; the target is 3. No search was hedged in any of these runs of the new program.
- Bounded work alone ends the collapse, but misses the target at 4.0 times. Four attempts of queries failed, and their clients repeated them, which the remote rows include.
- `exact_cells` gained nothing with pair B. Probably that pair held the first and the second replica of some shards; their placement was not recorded.
- With five times the partial boxes, `axis_errors` and pair A gave 67 and 1,596 ms in 25 s, and no failure.

## Nights without a fault

In the order in which they ran. The seconds are the sum of the phases, because nights that followed each other waited up to 19 s for disk space. A star marks a night in which the leader replaced
a backlogged holder's row files by a scan of the chunks. Nights 1 to 3, 5 and 7 each followed a restart of workers, and 5 and 7 also refilled two empty workers.

| Night | Filter | Seconds | Building, s per worker | Bytes per row: sent, written | Query p50, p99 ms |
|--:|---|--:|--:|---|---|
| 1 | `axis_errors` | 123* | 18.7 | 59, 523 | 104, 1,665 |
| 2 | `exact_cells` | 100 | 15.0 | 122, 569 | 121, 1,604 |
| 3 | `axis_errors` | 108* | 18.8 | 66, 520 | 107, 1,323 |
| 5 | `exact_cells` | 136* | 18.2 | 154, 589 | 130, 1,380 |
| 7 | `axis_errors` | 99 | 17.7 | 85, 514 | 110, 1,177 |
| 8 | `codes` | 91 | 16.1 | 59, 506 | 110, 1,308 |
| 9 | `axis_errors` | 119* | 20.1 | 65, 524 | 105, 1,426 |
| 10 | `exact_cells` | 146* | 21.1 | 136, 599 | 161, 8,675 |
| 11 | `codes` | 108 | 17.1 | 71, 508 | 109, 1,145 |
| 12 | `axis_errors` | 130* | 21.3 | 69, 522 | 113, 1,601 |
| 13 | `exact_cells` | 122 | 17.2 | 134, 576 | 115, 1,083 |
| 14 | `codes` | 94 | 16.2 | 68, 511 | 101, 1,261 |
| 15 | `axis_errors` | 84 | 17.9 | 58, 509 | 94, 950 |

In the three alternating rounds, the means are **98 s for `codes`, 111 s for `axis_errors` and 134 s for `exact_cells`** (two runs). The scans decide much of that, and the runs are too few to
say whether a filter makes them likelier. In the nights without one, the error byte added 1.3 s of building per worker, and no time that could be told from the noise.
On one thread of the large machine, writing an index takes 55 to 135 ns more per row with AVX-512, on 325 to 405 without the byte.

## Nights with two workers dead

| Night | Filter | Pair | Seconds | Query p50, p99 ms | Failed queries |
|--:|---|---|--:|---|--:|
| 4 | `axis_errors` | B | 125* | 154, 1,701 | 0 |
| 6 | `exact_cells` | B | 155* | 183, **4,436** | 0 |
| 16 | `axis_errors` | A | 288*, the last 60 without load | **4,264, 51,249** | 10 |

**The target of 1.5 times the night and a p99 of 2 s was met once and missed once.** In night 16, the p99 passed 10 s after 45 s of the build. The host withheld 18 to 34% of worker 22's core,
and the leader replaced the row files of that worker and then of worker 5. From 105 s on, the median query took about 10 s while the mean worker was a quarter idle, so a few workers were the bottleneck.
The repair of the dead workers' files was due at about that time too. The night had 852 hedged searches, 1,259 index loads and 14 full collections, against 4, 398 and 0 in night 4.
A cheap substitute thus does not stop the overload that a slow worker starts. That part of K500 is open.

## Why `axis_errors`

It gives the same p99 as exact cells for half of their network bytes, and keeps the written bytes below the limit of 550. It also works on both standbys, and for the target of a hedge,
which scans its codes. Exact cells answer a two-axis box 8 times sooner, as long as the second replica lives.

## Wrong guesses, and options not built

- **The byte was calculated to leave 7 times fewer candidates of a two-axis box.** On 4M rows it leaves about 3.6 times fewer on the substitutes: all workers compare 1,451 rows when they are up, and with one dead 8,018 instead of 25,823.
  The calculation ignored the width of the box and of the decoded cells, and assumed equal errors on all axes. The processor time per box grows 2.1 and 2.3 times in two runs, instead of 5.5 to 7.6. The second run compared 7,236 rows.
- **The first three nights suggested that the byte costs more than copying cells.** Their scans of the chunks explain that order.
- **Testing each candidate of the decoded cells against its code again** would remove the cells' slack: 1.3 times fewer rows, calculated. Not built.
- **One ratio of the two errors per segment** needs no byte per row, but must cover the worst of 32,768 rows: about 0.6 instead of 0.35, calculated. Not built.
- **Patches of cell files** would send about 7 bytes per row and standby, calculated, but write as much as copies, and need grids that are kept between nights. Not built.
- A patch sends the error bytes of kept rows again, 2 bytes per row in all, and the encoder recomputes them. Both could be taken from the previous index.

## Tests

`StandbyFilterTest` counts the remote rows of 100 narrow boxes after the loss of a worker, and allows 300. The default takes 164 from the codes and 234 from decoded cells, `exact_cells` 104, and `codes` 983.
`CodeSoundnessTest.axisErrorBoundsEveryDecodedValue` checks the bound, `IndexFormatTest` the bytes of all three formats, and `FeatureLevelTest.indexHasAxisErrorsOnlyFromLevelTwo` the level.
