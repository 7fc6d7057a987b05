# 10 million rows per worker, on 66 and on 496 machines

## Questions

One machine cannot hold these rows, and its workers share one disk, one page cache and a network that costs almost nothing.

1. **60 to 66 one-core workers with 10M rows each.** Do a worker's disk and heap hold? Does a night with prints finish, which [K400](K400-replacement-cascade.md) prevented?
   How long do `verify` and the sampled scan take? Does a rebuild survive the loss of 5% of the workers and the leader? Where are the workers idle?
   Does a build of more than 2^32 rows work, which no run has had? The run also tests the procedure of the next.
2. **996 workers with 10 billion rows.** Do a first build, a night with prints and `verify` finish on 1,000 nodes, with the answers of a scan? Is R5 met?
   **No more than 500 machines were available,** so the run asks the same of 496 workers with 4.96 billion rows.

**Result.** First builds, `verify`, the comparisons with a scan and a rebuild that loses 5% of the workers and the leader work at 4.96 billion rows. **No night under the standard load finished
at that size while the load lasted, so R5 is missed.** 10 billion rows of dimension 64 and 1,000 nodes were not run; at dimension 16, a first build of 10 billion took 233 s.

All figures are measured once by `benchmarks/measure-cluster`, on `manifold` rows with the defaults and retention 1. A worker has one AMD EPYC core, 4 GiB and 25.6 GB of free disk,
and its traffic runs through tunnels on that core. Three coordinators have four cores each. **The programs did not alternate.**

## 60 and 66 workers

The cores had AVX-512. The host withheld 12% of the mean worker's time under load, and up to 70% of single ones for a minute. The run took 92 core-hours.

| Program, in order | Workers | Build | Seconds | scan, train, partition, shards, commit | p50, p99 ms |
|---|--:|---|--:|---|---|
| A: `fa40cdfc` | 60 | First | 122 | 6, 2, 18, 94, 2 | |
| | | Night, a print every 4 s | **540, after the load had stopped** | 3, 2, 49, 475, 10 | 53,281, 80,282; 44% failed |
| 0.4.0 | 66 | First | 109 | 8, 13, 8, 76, 4 | |
| | | Night | 150 | 6, 17, 11, 106, 9 | 310, 2,800 |
| B: `82f9d415` with `1b82c4c8` and `1ff56bf4` to `b3b2434b` | 66 | First | 136 | 5, 3, 17, 108, 3 | |
| | | Night | 185 | 2, 2, 22, 150, 8 | 275, 6,349 |
| | | Night, a print every 12 s | **Cancelled after 401** | 4, 5, 55, 338 | not recorded; 13 prints failed |
| C: `275735ba` with `1de9a676` and `7d54998c` | 66 | Night, 100 s after a restart of all nodes | **Cancelled after 255** | 37, 45, 143 or more | not recorded |
| | | 3 workers and the leader killed, 15 queries a second | **484, after the load had stopped** | 2, 4, 333, 139, 3 | not recorded |

**One of five rebuilds under load finished by itself, and it was slower than that of 0.4.0,** which ran only one. No compared answer differed from the scan: 369 answers to 32 queries, and 44 of 0.4.0.
The standard load takes a third of the mean worker here, against 9% on 400 workers with half the rows, and a print takes about 3 s of every worker. A print every 4 s was therefore my mistake: it alone needs 70% of this cluster.

| Question | Answer |
|---|---|
| Disk | It holds. The fullest worker used 20.9 GB, the mean one 18.7, and the fullest with 0.4.0 used 23.2 |
| Heap | No node ran out. The 60 workers of A had 50 full collections, and the sampled ones took up to 0.5 s and left 1.5 of 2.2 GB. B had 3 in its first two builds |
| `verify` | 60 s, in which a worker read 20.6 GB; 73 s with three workers dead. Both versions were valid |
| Scan | 9 s for 8 queries; 41 s for 24, while the overload ended |
| More than 2^32 rows | 4.4 billion `uniform` rows of dimension 2 were built in 130 s. Two answers equalled the scan, and `verify` passed in 83 s |
| Appending a night's rows | 3 s with the new `generate --first-row`, against 16 s for writing and uploading 3.3M rows. The file would have 12.8 GB at 10 billion |

| Per worker of 10M rows, mean | 0.4.0, first | B, first | 0.4.0, night | B, night |
|---|--:|--:|--:|--:|
| Sent, read and written bytes per row | 336; 1,670; 714 | 342; 658; 746 | 337; 1,650; 714 | 78; 1,400; 573 |
| Seconds of the JVM; idle; withheld | 52; 18; 16 | 56; 37; 17 | 81; 21; 21 | 97; 51; 17 |

### Causes

| Build | What happened |
|---|---|
| First builds | The mean worker was idle twice as long as with 0.4.0. Four and six workers were marked slow without any load. Stealing left 11 to 28 shards per worker, and 14 to 26 in B, at a mean of 21 |
| A's night | The build evicted the serving codes, so queries paged them: a worker read 9.5 GB in 105 s, and the kernel took 35% of its core. After the prints had stopped, the standard load alone kept a worker with 27 row files saturated. `1b82c4c8` keeps those codes |
| B's night | 80% of the shards were done after 85 s, and the rest was the tail. A worker was marked slow, and about 14 of its shards moved at once. Their pulls saturated it, and none ended for 88 s, until its row files were replaced. Two scans for replaced row files explain much of the JVM time and the reads |
| B's night with prints | 99% of the shards were done after 185 s. The others waited for one worker that queries saturated, where build threads get under 10% of the core. Its hedged searches saturated its replicas, and within 25 s most workers |
| C's night | Two workers were saturated from the start of the load on cold JVMs, and ten or more before the submission. The build's passes then waited for them |
| The kill | A new leader replaced the three holders in one step after 2 s. Searches of their shards moved to replicas without resident codes or row files, and within 25 s all workers were saturated. Clients retried each refusal: about 5,000 queries caused 36,000 failed attempts. The scan got 2 to 7% of each core, and two more holders were replaced as late. The build committed 138 s after the load had stopped |

The last three share one cause, which [K400](K400-replacement-cascade.md) lists as its third loop: **a search costs several times as much on another replica, and a saturated worker starves the build work that all others wait for.**

## 496 workers, 4.96 billion rows

The program is `5f5b6018`, which has the fixes that followed the first run. 0.4.0 did not run here. The cores had AVX-512, and the host withheld 10 to 13% of the mean worker's time. No machine was lost.
The machines started in 5 minutes, and generated the rows in 99 s. The run took 372 core-hours.

| Build, in order | Seconds | scan, train, partition, shards, commit | Network B/row | Moved |
|---|--:|---|--:|--:|
| First | 260 | 23, 17, 38, 177, 5 | 341 | |
| Night, standard load and a print every 4 s | **Cancelled after 293.** Eight of about 10,400 shards were done, and 26 prints had failed | 7, 13, 61, the rest | | |
| Night, standard load | **311, with the load stopped after 190,** when 16% of the shards were done | 7, 16, 43, 238, 6 | 79 | 14% |
| The same rows without load. 25 workers of one zone and the leader were killed after 99 s, when 95% of the shards were done | 222, with the night's `tree_digest` | 3, 10, 73, 128, 5 | 116 | 16% |

**The nights have no latency figures.** I killed the load generator to save the cluster's time, and it writes its report at the end. Its answers were therefore not compared either.

| Other step | Result |
|---|---|
| One print, on the first version; on the second | 11.9, 2.7, 4.1, 2.4, 3.0 and 2.7 s; 3.6, 1.4, 1.3, 1.5 and 1.4 s |
| 60 prints at once | 69 to 98 s, and five failed. The mean worker was 8 to 12% idle |
| Scan | All of 15 kNN answers were equal: 6, 5 and 4 on the three versions, the last with 25 workers dead. A scan took 14 to 23 s |
| `verify` of the first version | Valid, in 255 s. Two workers died at its start, and it reported them as unchecked |
| Disk | The fullest worker used 20.0 GB before the last rebuild, and the mean one 18.1 |
| Heap | About 18 full collections per worker until then. **Two workers exited with `OutOfMemoryError`,** 5 and 19 s after the cancellation, and 2 and 16 s after `verify` had started. Their live heap rose to 2.1 GB during humongous allocations; the cause is not isolated |

| Mean of all workers | First build | Night, 311 s |
|---|--:|--:|
| Sent, read and written bytes per row | 350; 856; 949 | 84; 2,460; 533 |
| Seconds of the JVM; idle; withheld | 78; 96; 34 | 116; 116; 32 |

### Bottlenecks

| Miss | Bottleneck |
|---|---|
| Both nights | [K500](K500-overload-after-a-loss.md), without a loss. The load took about 15% of a worker before. With prints, the sampled workers went from 60% idle to saturated within 20 s of the start of `shards`; without, after 75 s. They then read 80 to 200 MB/s, and the kernel took 35% of the core. One worker's samples show indexes being opened (14%) and rows measured on other workers (9%). Three and four replacements of row files each added a scan on every worker. The trigger is not isolated |
| R5's 90 s, even without load | The last rebuild had 95% of its shards after 99 s. Over half of that time preceded `shards` |
| The start of `shards` | No shard ended in the first 35 s of the first build, and hardly any in the first 45 s of the second night. The first build's workers were 60 to 77% idle meanwhile. **The [prefetch of small replies](build-barriers.md) is an untested suspect,** because each builder first calls every source. So are the tunnels, which delay the first packet to a peer above 256 machines. The rebuild without load had no such pause |
| `partition` | In the second night, the mean worker read for 20 s and then was 68% idle, while one that queries saturated finished |
| First build: twice the time of 66 workers | That pause, 32 s more in `scan` and `train`, 20 s more in `partition`, and 28 s more of the kernel per worker, at the same bytes sent |
| The kill: 120 s for the last 5% | The new leader replaced 511 row files after 2 s, and 240 of backlogged holders 57 s later. No shard was reported for about 70 s |

### 10 billion rows of dimension 16

The same workers then generated these in 66 s. A first build without load committed after **233 s**: `scan` 25, `train` 17, `partition` 29, `shards` 158 and `commit` 3, with 106 network bytes per row.
Again no shard ended in the first 30 s or more of `shards`. Apart from the commit's comparison of count and checksum with the input, **this version is unchecked:** the time ended before a scan or `verify`.

**Wrong guess.** I expected the larger cluster to be spared, because the same load is spread over more workers. But it also has more slow machines, and one is enough.
