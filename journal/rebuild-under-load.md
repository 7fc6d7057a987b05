# The rebuild under the standard load

At `89945c8`, B3 on `manifold` took 110 s under the standard load, idle queries were slower than in release 0.1.0, and an overload nearly stopped the
build. All figures are measured on one-core machines with root disks and retention 1. A and B are two sets of 40.

## Where a core went

| % of the mean worker, `89945c8` | Idle cluster | Before `shards` | `shards` |
|---|--:|--:|--:|
| Search threads | 20 | 21 | 21 |
| Tunnel, its kernel threads and stolen time | 8 | 10 | 36 |
| Optimizing compiler | 7 | 7 | 7 |
| Build threads | | 19 | 9 |
| Network, disk and virtual threads | 5 | 6 | 12 |
| Idle | 58 | 35 | 10 |

These are rounded from one sample per worker. Building was the smallest term, so the work went into searches ([cold-scan](cold-scan.md),
[row-prefetch](row-prefetch.md)), barriers ([pass-balancing](pass-balancing.md)), and bytes and compilation ([shard-speed](shard-speed.md)).
Those entries have each change's own gain, measured locally. **A row below changes several things unless it says otherwise.**

## Runs

One run per row, on `manifold`. Latencies are medians in ms.

| Commit, machines | Change | Rebuild, s | Idle | During the build |
|---|---|---|--:|--:|
| `89945c8`, A | | 110.3 | 74 | 236 |
| `f9d1a57`, A | Builds reserve half of the search time; later hedges; one-pass shard files | 141, with query errors | About 70 | Over 4,000 in `shards` |
| `6b74fa0`, A | A quarter instead of half; delegated passes; the faster scan. First build after a restart | 89.2 | 74 | 208 |
| `227a98c`, B | Prefetched rows; faster boxes; fast workers build up to 1.3 instead of 1.19 times the mean | 69.7 | 44 | 209 |
| `1074d07`, B | With 3 instead of 6 pulls, and 2 instead of 3 pieces, in flight | 70.4 | 48 | 193 |
| `8b58f8f`, B | 2 pulls in flight | 74.1 | 51 | 178 |
| `1bf1ada`; `6fa6409`, B | | 74.3; 77.0 | 50; 53 | 181; 179 |

On `skewed` and A, 6, 3 and 2 pulls in flight gave 57.2, 57.7 and 59 to 63 s, with medians of 120, 107 and 95 to 108 ms; the release has 105 to 112. **Two pulls thus cost about 6% of
the build for 7% of latency.** I chose them because queries must not be slower than the release's. With the limit of 1.3, workers ended their shards within 16 s of each other instead of 34, on other machines.

The release overloads on `manifold`. In three runs on B it had not committed after 230, 160 and 150 s, with 1,682 to 5,533 failed queries, and in one on A it stood at 75% after 300 s.
On earlier machines it had finished once, in 134 s.

## A reservation for builds

Builds, bulk transfers and the compiler are now entitled to a fraction of the searches' processor time while one of their threads is runnable. Searches beyond that lose their priority.
A fraction of the core had failed, because messages and the kernel take an unknown part of it.

**A half was too much.** Each second of a build's threads causes about two in the tunnel, which the reservation does not see. With it, the standard load
overloaded the cluster in `shards`. The hedge delays changed in the same run, so that cause is inferred.

| 280 queries a second without retries | Build, s | Without load | Ratio | Answers a second |
|---|---|--:|--:|--:|
| No reservation (`0debd04`, 300 a second) | 25% after 438 | 77.5 | | 53 |
| A quarter (`227a98c`) | 128.5 | 47.1 | 2.7 | 82 |
| Separate admission limits for kNN and range queries, and one machine lost (`6fa6409`) | 75% after 200 | 54.6 | | 13 |
| One limit, of which kNN queries keep a quarter (`783de49`, other machines) | 153.8 | 49.2 | 3.1 | 65 |

The separate limits were meant to keep queries for all rows from refusing small ones. They doubled the admitted requests, which then apparently waited out the workers' memory timeout.
The lost machine's part in that collapse was not separated. Small range queries still share their limit with large ones.

## Hedges sustain an overload

After a restart under the standard load, every worker read 2,000 to 4,800 pages a second, against about 500 normally. A saturated worker answered its progress
checks after more than 60 ms, so its searches went to replicas without row and cell files. With delays of 300 ms, reads fell to 170 to 350 a second within a minute.

The cluster still needed over a minute to recover. Its slowest machines spent up to 23% of their core in HTTP, presumably in the TLS handshakes of
clients that move to another node after each refusal, and as much in compilation and warm-up. That is not fixed, and was not measured again with the faster scan.

Raising the step timeout from 250 to 750 ms in the same change was a mistake. In a simulation, a worker with slices of 3 s then kept confirming progress,
and 371 of 1,200 queries were refused instead of 19. It is 250 ms again. With slices of 1 s and one receiving node, 85 are still refused, against 340 at `89945c8`.

## What did not help

| Experiment | Result |
|---|---|
| Transparent huge pages on half of the workers | At most 5% less search time, within the noise |
| An all-to-all transfer of 300 MB per worker: BBR or Reno; 2, 12 or 36 requests in flight; socket buffers of 200 KB or 4 MB | Mostly 10 to 12 processor seconds per GB for all seven variants. The product takes about 15 |

## Two billion rows

At `783de49` the rebuild took 125.0 s: `scan` 5.8, `train` 29.7, `partition` 7.5, `shards` 76.9 and `commit` 4.3. Its third pass took 2.6 s on the median worker but ended after 18 s,
and only 399 workers took part from then on. The coordinators declared none down, so one was presumably hedged and then avoided as slow. Nineteen of twenty workers had finished their shards 7 s before
the phase ended. The commit sent 7.7 GB.

## The floor, and what is next

B3's 1.65 GB per worker take 18 s at 11 s per GB. With about 12 s of building and passes, a build without load needs 30 s (calculated), and takes 47 to 55. The standard
load on `manifold` then takes another quarter of each core.

1. Fewer bytes, by shuffling residuals. Not built.
2. Consecutive shards on one worker. A kNN query needs 123 of 320 shards, but calls all 40 workers.
3. Earlier hedging of a pass on large clusters, which would have saved up to 15 s above.
