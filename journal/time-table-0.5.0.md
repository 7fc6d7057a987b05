# Where the time of 0.5.0 goes

The first time table of the main job. Everything is **measured** at `c52ab526`, one run per figure, unless it is marked as calculated.

## Method

400 workers in five zones held 2 billion rows of dimension 64. Each was a separate one-core AMD EPYC machine with 4 GiB and TLS, whose traffic ran through a tunnel on that
core. The rows and the 50 queries a second came from a clustered generator outside the project, and 2.5% of the queries were partial boxes. A sampler read each worker's
counters once a second, and the samples were joined with the build's profile. All 809 compared answers, to 120 queries, equalled an independent scan. No query failed after its retries.

## The builds

| Build, in order | Seconds | scan, train, partition, shards, commit | Moved rows | Bytes per row: sent, read, written | Query p50, p99 ms |
|---|--:|---|--:|---|---|
| First, without load | 116 | 13, 8, 14, 77, 5 | all | 352, 628, 725 | |
| Night 1 | 101 | 3, 6, 17, 70, 6 | 14% | 121, 1,258, 539 | 209, 4,611 |
| Night 2 | 86 | 3, 6, 15, 56, 5 | 17% | 120, 1,102, 537 | 180, 1,767 |
| **Night 3** | **79** | 3, 7, 14, 51, 5 | 18% | 126, 969, 539 | 200, 2,498; before it 80, 346 |
| Night 4: 20 workers of one zone and the leader killed after about 42 s | 172 | 4, 6, 69, 83, 8 | 25% | | 290, 10,300 |
| Night 5, on the other 380, with a print about every 6 s | cancelled after 170, at progress 0.96 | 6, 8, 55, over 101 | | | 181, 3,343; prints 19 s |

Without a build, a print took 5.4 s as twelve batches, two at a time, and 60 prints at once took 31 s. On another day's machines, release 0.4.0 built these rows in 83 s and
rebuilt them in 70 s. No gain over 0.4.0 is therefore shown at this size.

## The limit: about 20 s (calculated)

| Part, for a worker with 5M rows | Seconds |
|---|--:|
| Computing, at the attainable 1,200 ns per row | 6 |
| Sending 60 bytes per row, at the first build's 17 ns of processor time per byte | 5 |
| Both, on the 70% of the core that the queries and the host leave | 16 |
| Serial: training the root, and the commit | 4 |

The disk's 5 GB overlap with that. The best night took four times the limit.

## Night 3

Times are seconds since the submission. Shares are percent of all workers' time, from the start of a phase until 90% of them had finished it. Sending counts the JVM's
network threads and everything outside the JVM; the queries alone account for 10 points of it.

| Phase | Start | Half | 90% | Last | Building | Searching | GC, JIT, other JVM | Sending | Disk wait | Withheld by the host | Waiting | For what |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| scan | 0 | | | 2.7 | 0 | 2 | 8 | 27 | 0 | 10 | 53 | The sample, and the one trainer of the root |
| train | 2.7 | 5.3 | 8.7 | 9.5 | 2 | 3 | 5 | 16 | 1 | 8 | 66 | 37 trainers, while 363 workers have no task |
| partition | 9.5 | 15.4 | 16.9 | 22.6 | 49 | 3 | 6 | 14 | 1 | 7 | 21 | Slower workers |
| shards | 23.2 | 62.6 | 66.3 | 74.2 | 27 | 4 | 17 | 26 | 1 | 12 | 14 | The first pulls, and at the end slower workers |
| commit, activate | 74.2 | | | 79.3 | 0 | 2 | 10 | 14 | 0 | 5 | 67 | Loading the version, 4.0 s |

The mean worker's 79 s: 15.6 building, 2.8 searching, 9.1 in the rest of the JVM, 16.6 sending, 0.7 waiting for the disk, 7.4 withheld, and **27.5 waiting**.

**Why the last were last.** The tails took 5.7 s in `partition` and 7.9 s in `shards`; night 2 had 7.6 and 13.8. The host withheld over 40% of the time from two of the
last three workers in `partition`, and the third had more rows. Two of the last three in `shards` were busy throughout, and built 5 shards against a median of 12. They are
slower machines, and their queries, replicas and pulls do not shrink with their shards.

**Work that a night should not need.**

- Every night without a fault replaced row files of backlogged holders (K753): 142, 24 and 39, in two, one and one scans of the chunks. In night 3, that raised each worker's reads from 75 to 214 MB/s for 8 s.
- Workers built 4 to 16 shards each, and more rows moved each night. Replication took 67 to 76 bytes per row, against 24 to 28 on 30 workers with `manifold` rows.
- 281 workers had 457 full collections in 22 minutes (K752). The median pause was 0.48 s and the longest 1.2 s, and the median one left 1.35 of 2.19 GB. No worker ran out of heap.
- In the first build, `shards` spent 35% of its time sending and 15% building.

The workers mostly wait and send, so coordination and placement come before the kernels.

## What starts K500

30 such workers with 10M `manifold` rows each ran `benchmarks/measure-cluster` at 40 queries a second, with a patch that counts events. Without a fault or a build, the p50 and p99 were
52 and 405 ms. A slow worker shared its core with two busy loops.

| Condition | Night, s | Query p50, p99 ms | Rows measured remotely per second |
|---|--:|---|--:|
| No fault | 63 | 84, 708 | 0 |
| No fault, 70 queries a second | 95 | 99, 4,399 | up to 130,000, from one worker's hedges |
| Two workers dead, no build, no boxes; two runs | | 57, 394; 44, 325 | 2,000 to 4,000 |
| The same with the 8% cubes | | 43, 248 | 15,000 |
| **The same with the 2% partial boxes;** with the whole load | | **18,000, 43,000;** 12,500, 40,000 | **200,000 to 770,000** |
| Two workers dead, whole load | **unfinished after 200** | 60,000, 90,000; 4,366 failed | up to 470,000 |
| Two workers dead, no boxes | 95 | 86, 1,061 | 2,000 |
| Two slow workers; two runs | **144, 146** | 337, 13,976; 107, 5,194 | up to 190,000 |
| The same without hedges within 5 s, diversions or repeated refusals | **unfinished after 220** | 22,300, 79,400; 1,722 failed | |

1. A partial box on another replica is the trigger: less than one a second saturated 28 workers. A substitute's bounds pass about 4% of the lost rows, and each is a cold remote read, which is hedged and retried.
2. A slow worker delays all others (K750), since almost every query needs it and only it can read its row files. `partition` took 36 and 39 s instead of 11, with the others 70% idle.
3. Feedback follows (K751). Nearly all hedges were overdue ones, outside the budget. Up to 60 standby indexes were loaded a second, and at a version switch they displaced serving codes.

**Wrong guess: stop hedging.** That first gave a night of 77 s, but only because an earlier night had moved the shards off the two slow workers. With two other workers it was the
worst run: they refused searches, and every retried query ran again on all workers, which tripled the search time.
