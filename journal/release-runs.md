# Cluster runs of release 0.1.0

These were the figures of [performance.md](../docs/performance.md) for the shard files of 0.1.0. They are from `e9aa34e` and `skewed` rows unless
stated. [rebuild-under-load.md](rebuild-under-load.md) continues them.

## Rebuilds

```sh
gngtree dataset generate prints --count 2000000000 --distribution skewed --seed 1
gngtree build submit prints --wait
benchmarks/run rebuild --dataset prints --data-seed 1 --discover-workers --verify
```

The first build runs in new JVMs without queries. The rebuilds that follow it run under the
[standard load](../benchmarks/README.md#the-standard-load) with cubes instead of its partial boxes. All read the input from the device. Every rebuild gave the digest of its
first build, had no query error, and had sampled answers that equalled a full scan; those with a time for `verify` passed it.
The 200M rows gave the same digest on 40 and on 998 workers.

| Seconds | First build | Rebuild | scan | train | partition | shards | commit | Verify |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2B rows, 400 workers | 149.6 | **119.7** | 6.7 | 15.9 | 8.9 | 84.9 | 2.9 | 23.0 |
| | | **120.4** | 6.5 | 17.0 | 9.1 | 84.3 | 3.1 | |
| | | **113.0** | 6.0 | 17.7 | 9.0 | 77.9 | 2.0 | |
| 200M rows, 998 workers (`f4010db`) | 72.0 | **41.6** | 7.6 | 10.4 | 1.4 | 18.4 | 3.2 | 4.2 |
| 200M rows, 40 workers, cluster A | 107.8 | **101.9** | 3.8 | 7.2 | 6.9 | 80.5 | 3.3 | 19.3 |
| | | **93.6** | 3.6 | 6.4 | 8.4 | 74.3 | 0.7 | 18.7 |
| | | **92.4** | 3.5 | 6.9 | 6.9 | 74.6 | 0.4 | 19.6 |
| Cluster B | 116.3 | **111.2** | 3.0 | 7.6 | 7.6 | 91.9 | 0.9 | |
| Cluster C | 141.9 | **122.7** | 4.2 | 10.6 | 8.2 | 93.4 | 6.0 | |
| Cluster D (`4017c12`) | 100.8 | **94.9** | 4.2 | 7.2 | 7.2 | 71.7 | 4.3 | 25.0 |
| | | **84.2** | 4.9 | 6.2 | 6.9 | 65.5 | 0.5 | 23.9 |
| | | **80.8** | 3.5 | 6.5 | 6.7 | 61.8 | 2.1 | 23.9 |

The machines matter more than recent changes of the code. Commit `fd9b4c0` rebuilt in 83.9 s on another cluster, but in 99.2 and 90.6 s
on cluster A. In cluster C one machine was so slow that it built no shard. Other clusters of 400 took 137 to 154 s at
earlier commits; [the journal](rebuild-runs.md) has those runs.

Of the 1,000 machines for B2, two were lost before the run. Four of its workers ran on one core of the coordinators' and
the client's machines.

![Rebuild time against the number of workers](build-time.svg)

| Rows per second and core, replication included | B1 | B2 | B3 |
|---|--:|--:|--:|
| Median rebuild | 42,000 | 4,800 (`f4010db`) | 49,000 |

The [one-core peers](earlier-performance.md#construction) reach 45,000 to 740,000, but store, move and replicate nothing.

The bottleneck is the processor time that bytes cost. B3's floor is a worker's 38 s for moving and storing 3.3 GB, 9 s for
five passes over its input, 6 s for construction and encoding, and 8 s for the queries. B1's floor takes the slower
network of 400 machines, and leaves out TLS and queries; B2's is three crossings of 51 MB per worker and new
connections. At B1 a worker is also idle for about 30 s, because five barriers and the last shards wait for the slowest machines.

### Network bytes

| GB between nodes | Input | Statistics | Other training | Shuffle | Replication | Statistics per round of the root, MB |
|---|--:|--:|--:|--:|--:|--:|
| B1 | 512 | 0.036 | 5.5 | 461 | 901 | 4.5 |
| B2 (`f4010db`) | 51.2 | 0.076 | 7.1 | 46.1 | 96.9 | 9.5 |
| B3 | 51.2 | 0.004 | 0.36 | 44.9 | 89.7 | 0.5 |

The shuffle is smaller than the input because rows are packed without loss.
[The journal](data-movement.md) compares the execution plans.

### Skew

200M rows on another 40 workers, in warm JVMs without queries, from `dataset generate` with the options shown:

| Input | Seconds | Busiest worker's sent bytes | Received bytes |
|---|---|---|---|
| `--distribution balanced` | 84.3, 87.6 | 1.21x, 1.18x | 1.24x, 1.11x |
| `--distribution skewed` | 84.8, 83.1 | 1.21x, 1.22x | 1.19x, 1.14x |
| `--distribution skewed --sorted` | 84.0, 84.7 | 1.21x, 1.22x | 1.14x, 1.13x |

The busiest workers are the fast ones, which take over shards up to 1.19 times the mean rows, and build the duplicates.

### Failures during a build

Each build had the digest of the undisturbed one, and no query failed. Kills came early in the `shards` phase.

| Fault | Seconds | Undisturbed | Ratio |
|---|--:|--:|--:|
| B3 on cluster C, 2 of 40 workers killed | 124.7 | 122.7 | 1.02 |
| B3 on cluster C, 1 of 40 sharing its core with nine busy loops | 131.6 | 122.7 | 1.07 |
| B1, 20 of 400 killed (`ca1a990`) | 142.0 | 137.0 | 1.04 |

Cluster C's slow machine also lengthens the undisturbed build, which lowers the ratios. The B1 run had the
[history recorder](fault-testing.md#result-on-separate-machines) as its load, so its ratio is approximate.

### Against the baseline

The baseline is commit `f4784f0`, the first complete version.

| | Baseline | Later commit |
|---|---|---|
| B3, on different machines | 150.8 s | 92.4 to 122.7 s |
| `benchmarks/rebuild-local 10000000 8` on the large machine, alternating | 5.74, 8.16, 5.96 s | **7.93, 7.62, 17.88 s** (`fd9b4c0`) |
| p99 of that command, idle | 90, 83, 85 ms | 63, 71, 75 ms (`fd9b4c0`) |
| p99 of that command, during the build | 208, 565, 245 ms | 147, 146, 73 ms (`fd9b4c0`) |

**Several workers on one machine rebuild more slowly than at the baseline,** probably because they share one device for
direct I/O, while the baseline found everything in that machine's large page cache. The cause of the 17.88 s is unknown.

## Queries

Latency in ms under the standard load, from the intended send time, in the runs of [Rebuilds](#rebuilds). There is no
result cache. The bursts of 40 probes are 7% of the queries, so the slowest bursts set the overall p99.

| Cluster | Window | p50 | p90 | p99 | p99, repeated probes | p99, ordinary new probes | p99, bursts |
|---|---|---|---|---|---|---|---|
| B1, three runs | Idle | 40, 39, 38 | 89, 85, 73 | 318, 386, 286 | 103, 81, 77 | 109, 110, 92 | 318, 386, 286 |
| | During the build | 196, 209, 198 | 412, 455, 442 | 1,589, 1,531, 1,221 | 500, 525, 517 | 567, 610, 554 | 1,866, 1,815, 1,435 |
| | 30 s after the switch | 44, 44, 39 | 165, 153, 119 | 435, 424, 878 | 404, 274, 258 | 504, 410, 350 | 329, 424, 878 |
| B3, cluster A, three runs | Idle | 25, 25, 24 | 61, 50, 46 | 430, 387, 307 | 64, 54, 44 | 87, 62, 61 | 430, 387, 307 |
| | During the build | 110, 115, 113 | 261, 262, 262 | 744, 979, 923 | 317, 331, 308 | 332, 356, 357 | 1,165, 1,302, 1,106 |
| | 30 s after the switch | 31, 30, 28 | 91, 119, 95 | 379, 726, 515 | 185, 158, 228 | 227, 203, 214 | 800, 726, 515 |
| B3, clusters B and C | Idle | 27, 26 | 49, 58 | 199, 483 | 53, 75 | 64, 72 | 199, 483 |
| | During the build | 122, 103 | 276, 264 | 914, 1,072 | 355, 330 | 367, 355 | 1,095, 1,275 |
| B3, cluster D, three runs (`4017c12`) | Idle | 26, 25, 26 | 46, 45, 46 | 266, 306, 273 | 55, 49, 49 | 53, 64, 57 | 266, 306, 273 |
| | During the build | 92, 97, 104 | 208, 226, 227 | 591, 681, 806 | 251, 255, 261 | 259, 279, 284 | 782, 712, 1,288 |
| | 30 s after the switch | 31, 31, 30 | 122, 116, 95 | 211, 1,297, 434 | 231, 205, 214 | 249, 196, 158 | 201, 1,297, 434 |
| B3, cluster B | 30 s after a worker is killed | 29 | 58 | 342 | 64 | 81 | 342 |
| | A worker paused for 30 s | 28 | 65 | 324 | 82 | 92 | 324 |
| B2 (`f4010db`) | Idle | 41 | 123 | 413 | 162 | 170 | 413 |
| | During the build | 66 | 292 | 456 | 438 | 473 | 334 |
| | 10 s after the switch | 37 | 82 | 216 | 107 | 87 | 216 |

No query failed. The paused worker's own clients waited 2 s, which is their failover timeout. A burst's probes share a few
workers, whose single cores search them one after another. During a build, searches and bulk transfers also share that core.

The rest of this section is B3. Each command compared 9 answers with a full scan, and all were equal.

```sh
target='--dataset prints --data-seed 1 --discover-workers'
benchmarks/run rebuild $target --k 1000
benchmarks/run sweep $target --seconds 12 --rates 25,50,100,200,300,400,500,600
benchmarks/run sweep $target --seconds 12 --rates 700 --no-query-retries
benchmarks/run large $target --seconds 30
```

Each k ran on its own 40 machines at `fd9b4c0`. The rebuild took 80.0 s with k = 10, and 92.3 s with k = 1,000.

| Median and p99, ms | k = 10 | k = 100 | k = 1,000 | Radius | Box |
|---|---|---|---|---|---|
| Idle, single queries | 21, 47 | 25, 66 | 37, 111 | 20, 47 | 20, 62 |
| Idle, p99 of the whole load with that k | 159 | 275 | 665 | | |
| During the build, single queries | 80, 258 | 89, 256 | 125, 355 | 71, 205 | 78, 216 |
| During the build, p99 of the whole load with that k | 558 | 724 | 1,412 | | |

![Latency against offered load](latency-load.svg)

Cluster B keeps up with 400 queries a second, and answered 439 a second when offered 500. Offered 700 by clients that do not retry, it
answered 361 a second and refused 42% with `overloaded`. **The slowest requests then still took 6 to 8 s.** A faster cluster kept up with 600 at
`fd9b4c0`.

| Cluster B, beside one client's queries that match 40% of the rows | p99, all other queries | p99, single kNN |
|---|--:|--:|
| Idle, before and after | 307, 221 | 59, 51 |
| Unpaged, each refused after 0.14 s | 246 | 88 |
| In pages of a million hits, 4.5 s each | 186 | 90 |

## The first runs with index files and the standard load

B3 at retention 1 under the [standard load](../benchmarks/README.md#the-standard-load), with the commands of [Rebuilds](#rebuilds). **These are single
runs, not alternating rounds.** Each pair ran on the same 40 workers, after a build without load. Both programs gave the same digest, no query failed,
no worker was declared down, and at least 200 distinct answers per run equalled a full scan. Latencies are the median and the p99, in ms.

| | `manifold`, `aa913aa` | `manifold`, 0.1.0 | `skewed`, `1b62654` | `skewed`, 0.1.0 |
|---|---|---|---|---|
| Rebuild, s | **94.9** | 134.1 | **76.4** | 98.6 |
| Bytes between nodes, GB | 68 | 148 | 68 | 134 |
| Single kNN during the build | 222, 1,225 | 206, 2,421 | 95, 358 | 113, 358 |
| Radius | 175, 1,046 | 163, 2,049 | 81, 328 | 91, 282 |
| Cube | 233, 1,068 | 235, 1,946 | 105, 343 | 97, 264 |
| Partial box | 224, 829 | 316, 55,280 | 107, 307 | 142, 6,402 |
| Burst | 970, 2,941 | 1,072, 2,327 | 513, 1,230 | 556, 933 |
| All queries during the build | 230, 2,425 | 217, 2,386 | 105, 735 | 117, 733 |
| All queries, idle | **74**, 446 | 40, 399 | **36**, 290 | 27, 412 |

`manifold` at `0debd04`, on other machines, one run each:

| Condition | Result |
|---|---|
| Standard load | Rebuild in 96.9 s; p99 of 456 ms idle and 1,823 ms during the build |
| No load, first build after a restart | 88.0 s |
| The first 30 s of load after a restart, without retries | 27 of 54 queries a second are answered, and the others refused |
| 300 queries a second offered, of which 53 are answered | **The build reaches 25% after 438 s** |
| Standard load, and 2 of 40 workers destroyed during `shards` | **283 s** |

[The journal](processor-shares.md) has all runs, and the causes of the last two figures.

Converting the release's version took 71 s from the restart, and verifying the result 27 s (`6be7307`, one run).
On `skewed`, in the minute after two workers were killed without a build, none of 3,326 queries failed, the p99 was 264 ms, and nine sampled answers equalled a full scan.
[The journal](version-layout.md) has the plan without row files, and what became slower.
