# The final run of 0.6.0 at full size

**Question.** Since the [last run on 400 workers](night-at-full-size.md), memory reservations, hedging, the replacement of holders and the choice of copysets have changed. Does a night at 2 billion rows still finish in that time with exact answers,
also when it loses 5% of the workers and the leader, and where does its time go? Only 400 separate machines have that fan-out, and the spread of their speeds.

## The result: 35 s, which is 1.5 times as fast as 0.5.0

400 one-core workers with 4 GiB in five zones, and three coordinators with four cores, held 2 billion `manifold` rows under the standard load, for 171 core-hours. `243d6742` ran first, and then `c52ab526` on the same machines,
from empty disks. **They ran in turn, not alternately.** All figures are measured. The four digests of the two programs were equal, all 242 compared answers equalled a scan, and no query failed.

| Build | Program | Seconds | scan, train, partition, shards, commit with activate | Moved rows | Sent bytes per row | Query p50, p99 ms | Holders replaced for a backlog |
|---|---|--:|---|--:|--:|---|--:|
| First | 0.5.0 | 93 | 10, 6, 9, 64, 3 | all | 342 | | |
| | 0.6.0 | **99** | 9, 4, 12, 72, 1 | all | 343 | | |
| Night 1 | 0.5.0 | 66 | 3, 6, 10, 43, 3 | 13% | 76 | 122, 676 | not read |
| | 0.6.0 | 48 | 2, 2, 11, 31, 1 | 7% | 60 | 159, 535 | 1 |
| Night 2 | 0.5.0 | 56 | 3, 4, 8, 38, 3 | 16% | 82 | 147, 1,138 | not read |
| | 0.6.0 | 36 | 2, 2, 7, 24, 1 | 9% | 66 | 183, 910 | 0 |
| Night 3 | 0.5.0 | 51 | 2, 4, 8, 34, 2 | 16% | 85 | 150, 858 | not read |
| | 0.6.0 | 35 | 1, 2, 6, 24, 1 | 9% | 66 | 157, 584 | 0 |
| 20 workers and the leader killed 10 s into `shards` | 0.6.0 | 58 | 2, 2, 14, 35, 2 | 13% | 96 | 236, 1,933 | 1 |

`verify` then passed in 28 s, without the 20 workers. All workers together made 11 full collections.

**These machines were much faster than [the last ones](night-at-full-size.md),** on which 0.5.0 took 102 to 130 s. The ratios are what they were: 1.36, 1.56 and 1.46, against the target of 2.
The first build was 6% slower than 0.5.0's here, and 8% faster there; in both runs the program that ran second won. The night with the losses took 1.7 times the one before it, against the target of 1.5.

### Night 3

It took 1.7 times [the limit of about 20 s](time-table-0.5.0.md), and read 734 and wrote 539 bytes per row. Times are seconds since the submission. The shares are percent of all workers' time, from the phase's start until 90% had finished.
Sending is the network threads and everything outside the JVM.

The builds' spans were deleted by mistake before they were fetched. A worker's end is therefore its last sample of one second in which the build's threads had a tenth of the core, and the short phases have only their totals.

| Phase | Start | Half | 90% | Last | Building | Searching | GC, JIT, other JVM | Sending | Disk wait | Withheld by the host | Waiting | For what |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| scan | 0 | | | 1.5 | 0 | 3 | 10 | 27 | 0 | 7 | 52 | The root's trainer |
| train | 1.5 | | | 3.6 | 2 | 3 | 5 | 19 | 0 | 5 | 65 | The few trainers |
| partition | 3.6 | 6.8 | 7.8 | 9.4 | 45 | 3 | 8 | 13 | 1 | 5 | 27 | The slowest holders |
| shards | 9.4 | 26.8 | 28.8 | 33.6 | 35 | 3 | 14 | 26 | 1 | 11 | 11 | Slower machines |
| commit, activate | 33.6 | | | 34.7 | 0 | 3 | 18 | 12 | 0 | 3 | 64 | The leader's calls. The shares are those of `commit` |

| Seconds of the mean worker | Building | Searching | GC, JIT, other JVM | Sending | Disk wait | Withheld | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| Night 3 | 8.8 | 1.0 | 3.8 | 7.2 | 0.2 | 2.9 | 11.0 |
| The night with the losses, dead workers included | 11.4 | 2.0 | 6.8 | 12.5 | 0.5 | 4.5 | 20.6 |

**The last ones were slower machines.** The last two workers of `shards` were at most 5% idle. The host withheld 16 and 21% of their cores, and sending took 34 and 39%, which left their builds 22% against the mean of 35%.

**What stands in the way of twice 0.5.0,** which would be 25 s: the mean worker is busy or lacks its core for 24 s. Even without the tail of 5 s and the 5 s of serial phases, the work per row would have to shrink.
