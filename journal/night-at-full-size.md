# The night at full size

## The questions for separate machines

On 66 workers a night of 0.5.0 takes 55 s, and on 400 with the same rows per worker 79 to 101. That difference is as large as all that is left of the target.

1. Which costs grow with the workers, and which of the changes fail there? Above 256 machines the network also delays the first packet to a peer, so 300 workers with 1.5 billion rows are the smallest cluster that can tell.
2. How do the finished changes compare with 0.5.0 at 2 billion rows on the same 400 machines, also with prints and with the loss of 5% of the workers and the leader?

A third question needs only 30 workers with 10 million rows each: do the nights and the queries survive two dead workers, two slow ones, and an overload? One machine's page cache and free network hide the costs that cause the collapse.
[Its answers](faults-on-30-workers.md) have their own entry.

## The result: 1.3 to 1.8 times, where 2 was the target

400 one-core workers with 4 GiB and AVX-512 in five zones, and three coordinators with four cores, held 2 billion `manifold` rows under the standard load. `c52ab526` ran first, and then `0283ba72` on the same machines,
from empty disks. **They ran in turn, not alternately,** and the hosts' load varied meanwhile. All figures are measured. The four digests of the two programs were equal, all 132 compared answers equalled a scan, and no query failed.

| Build | Program | Seconds | scan, train, partition, shards, commit with activate | Moved rows | Bytes per row: sent, read, written | Query p50, p99 ms | Scans | Full collections |
|---|---|--:|---|--:|---|---|--:|--:|
| First | 0.5.0 | 146 | 17, 7, 18, 100, 5 | all | 355, 668, 746 | | | |
| | 0.6.0 | 135 | 14, 6, 17, 96, 2 | all | 355, 693, **789** | | | 0 |
| Night 1 | 0.5.0 | 130 | 7, 6, 31, 82, 4 | 13% | 81, 1,093, 529 | 150, 1,240 | 1 | |
| | 0.6.0 | **91** | 4, 5, 22, 58, 3 | 8% | 67, 1,174, 540 | 204, 1,308 | 1 | 1 |
| Night 2 | 0.5.0 | 105 | 4, 7, 24, 65, 5 | 16% | 91, 1,268, 541 | 206, 4,600 | 2 | |
| | 0.6.0 | **78** | 3, 4, 12, 58, 1 | 9% | 69, 929, 541 | 174, 1,599 | 1 | 8 |
| Night 3 | 0.5.0 | 102 | 4, 6, 14, 74, 4 | 16% | 92, 1,619, 532 | 209, 2,152 | 2 | |
| | 0.6.0 | **58** | 3, 3, 10, 40, 2 | 9% | 68, 883, 540 | 181, 730 | 1 | 7 |
| With a print every 4 s | 0.6.0 | 62 | 4, 4, 13, 39, 3 | 8% | 64, 824, 536 | 187, 907; prints 1.5 to 3.9 s | 0 | 4 |
| 20 workers and the leader killed 18 s into `shards` | 0.6.0 | 98 | 4, 4, 32, 53, 2 | 14% | 106, 1,070, 597 | 239, 1,123 | 1 | 3 |

Before night 1 of 0.6.0, the cold JVMs had a p99 of 3.5 s without a build, and 0.5.0's had 0.4 s. The cause was not isolated. That step counted 1,057 hedges and 805 index loads.

### The limit is about 20 s

It is [calculated as before](time-table-0.5.0.md), from 6 s of building per worker. [That assumption did not hold](avx2-row-time.md): building takes 14 s, and no method has a large share beside the multiply-adds.
The mean worker was busy, or lacked its core, for 37.5 s of the best night. **On these machines 40 s are thus out of reach of coordination alone.** Twice as fast as their 0.5.0 would be 51 s.

### Night 3

Times are seconds since the submission. The shares are percent of all workers' time, from the phase's start until 90% had finished. Sending is the network threads and everything outside the JVM.

| Phase | Start | Half | 90% | Last | Building | Searching | GC, JIT, other JVM | Sending | Disk wait | Withheld by the host | Waiting | For what |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| scan | 0 | | | 2.5 | 0 | 4 | 6 | 26 | 0 | 9 | 56 | The root's trainer, which receives its sample for half of the time |
| train | 2.5 | 4.7 | 5.3 | 5.7 | 3 | 2 | 5 | 15 | 0 | 7 | 69 | 32 trainers |
| partition | 5.7 | about 10 | | 15.4 | 32 | 3 | 5 | 14 | 2 | 7 | 38 | The slowest holder. The shares cover the whole phase, whose last step involves every worker |
| shards | 15.9 | 42.7 | 45.9 | 55.8 | 37 | 3 | 11 | 22 | 1 | 11 | 15 | First pulls, and slower machines |
| commit, activate | 55.8 | | | 57.8 | 0 | 4 | 20 | 13 | 0 | 5 | 58 | Two rounds of calls from the leader. The shares are those of `commit` |

| Seconds of the mean worker | Building | Searching | GC, JIT, other JVM | Sending | Disk wait | Withheld | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0, night 3 | 18.3 | 5.6 | 10.9 | 20.0 | 1.3 | 9.1 | 37.8 |
| 0.6.0, night 3 | 14.3 | 1.8 | 4.9 | 10.8 | 0.6 | 5.1 | 20.6 |
| 0.6.0, night 2 | 14.4 | 2.3 | 6.1 | 12.7 | 0.6 | 6.6 | 35.9 |

Searching and the queries' messages cost a share of every second, so part of their fall only reflects the shorter night.

## What stands in the way

1. **The tail of `shards`.** From the 90% to the last worker took 19, 24 and 10 s in the three nights (0.5.0's night 3: 29). Without it they would have taken 72, 55 and 48 s. The last workers are slower machines.
   In night 3 they built 6 to 8 shards against a median of 11, and were busy throughout; the host withheld 14 to 29% of their cores, and sending took a quarter or more. In night 2 the last two lacked 30 and 37%, and had 3 and 5 shards.
   A task that runs on such a machine is duplicated late or never, since the duplicate must pull its rows from there.
2. **Every plain night still replaced one to four backlogged holders,** about 25 to 30 s into `shards` ([K753](K753-replacements-without-a-fault.md)). Whether that shortened the tails is unknown: no night ran with it turned off.
3. **`partition` waits for its slowest holder.** The median pass took 4.4 s, and the phase 10.2. Only [a second copy](holder-replacement.md) or a cheaper scan would end that.
4. **The first night after a start** compiles for 6 s per worker, and its median pass takes twice as long.
5. **Sending** takes 10.8 s, and 13 to 15% of a core even in `train` and `commit`, which move few bytes. That part is presumably the queries' messages and the machines' own services.

## The look at 300 workers

`fe44b943` with 1.5 billion rows, on faster machines with one-core coordinators, without a run of 0.5.0. It cost 81 core-hours. All 132 compared answers equalled a scan, and no query failed.

| Build, in order | First | Night | Night | Night | With prints | 15 workers and the leader killed |
|---|--:|--:|--:|--:|--:|--:|
| Seconds | 86 | 50 | 48 | **68** | 50 | 66 |
| Query p99, ms | | 583 | 1,064 | 2,120 | 943 | 1,931 |
| Moved rows | all | 8% | 9% | **35%** | 14% | 17% |

It showed four costs that 66 workers had hidden: 3.5 s of small calls before the first shard, up to 2.6 s in `Place subtrees`, scans for holders that had stalled briefly, and row blocks that found no contiguous heap.

**Wrong guess:** the night that moved 35% looked like a fault of the new placement, after three holders had been emptied. [The root's training had taken another course](speed-placement.md), as it would in 0.5.0.
