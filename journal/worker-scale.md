# Worker scale

A worker should stay within 4 GiB at ten times B3's 5M rows, and a 32-core worker should use its cores. All figures are
measured on `skewed` rows. `benchmarks/measure-worker` runs one worker, so there is one replica.

## 50M rows on one core

The worker was pinned to one core of a busy 32-core machine, with `-Xms2200m -Xmx2200m -XX:+AlwaysPreTouch
-XX:ActiveProcessorCount=1`. The load was the standard one at `--rate 5`. One run each:

| Commit | Rows | Build, s | Rebuild under load, s | Peak resident size, MiB | Full collections of a full heap | Most heap left after one, MiB | Query p99 without and with a build, ms |
|---|--:|--:|--:|--:|--:|--:|---|
| `21925fe` | 50M | 233 | No disk space | 2,458 | 12 | 1,495 | 1,932 |
| `21925fe` and the change below | 40M | 255 | 248 | 2,457 | 62 | 2,138 | 1,166 and 2,374 |
| `fd9b4c0` | 40M | 197 | 312 | 2,464 | 24 | 1,609 | 1,479 and 1,969 |

No query failed, the nine sampled answers of each run equalled a full scan, and the last versions verified.

The second run nearly exhausted the heap in `partition`, where pulls then overlapped the sort. In the third, no pull starts
before the sort ends (`f4010db`), and that phase had no full collection. Those of `shards` remain, and pause queries for
up to 0.7 s.

The page cache was not limited, so the latencies flatter a 4 GiB machine. With three replicas a worker would also serve
three times as many rows; that is not measured.

## A 32-core worker used 5 cores

20M rows on an idle 32-core machine. Each cell has wall seconds and mean busy cores, for the third build of the JVM:

| | scan | train | partition | shards | commit | Total of builds 1, 2 and 3 |
|---|---|---|---|---|---|---|
| `21925fe` | 4.2, 3.5 | 2.6, 3.7 | 4.5, 4.7 | 3.8, 9.6 | 1.4, 1.2 | 14.7, 7.4; 16.7, 4.9; 16.6, 5.0 |
| `fd9b4c0` | 2.8, 5.4 | 0.4, 16.1 | 0.4, 20.1 | 3.0, 12.8 | 2.7, 1.3 | 8.6, 10.7; 9.3, 7.6; 9.4, 7.7 |
| `fd9b4c0`, data directory on tmpfs | 0.7, 21.1 | 0.4, 16.5 | 0.5, 20.3 | 2.4, 26.0 | 0.4, 0.9 | 5.9, 19.9; 4.3, 21.6; 4.4, 21.3 |

We suspected serial code, such as the one thread that writes a shard. The main cause was the disk. [Direct I/O](direct-io.md)
reads the input again in every pass and sends the shuffle through the device, which costs one core little and starves 32.

`fd9b4c0` makes two changes, which were not timed separately, nor apart from `f4010db`:

- A worker with several cores keeps its rows, and then their sorted copy, on the heap if its share is at most a sixth of
  the heap. That is 20M rows for the largest default heap. A larger share uses the disk as before.
- A worker gets at least two shards per task slot, instead of eight in all.

The worker still does not use all its cores. On a disk, `scan` reads the input once at 1.8 GB/s, `shards` writes 4.3 GB, and
`commit` loads the version on about one core. Without the disk it uses 21 cores. Untried: loading shards in parallel,
keeping a part of a larger share, and using the page cache where memory is plentiful.

## The loopback benchmark is slower than the baseline

`benchmarks/rebuild-local 10000000 8` on the idle machine, in two series of alternating runs:

| Series | Commit | Rebuild, s | Idle p99, ms | p99 during the build, ms |
|---|---|---|---|---|
| 1 | `baseline` | 8.54, 7.52, 7.56 | 99, 94, 98 | 354, 342, 289 |
| 1 | `21925fe` | 11.01, 11.17, 12.44 | 71, 70, 71 | 94, 106, 69 |
| 2 | `baseline` | 5.74, 8.16, 5.96 | 90, 83, 85 | 208, 565, 245 |
| 2 | `fd9b4c0` | 7.93, 7.62, 17.88 | 63, 71, 75 | 147, 146, 73 |

The baseline reads through the page cache, whereas eight workers with direct I/O share one disk. Resident rows cut `train`
and `partition` from 3.3 s to 0.6 s. `scan` still takes 1.3 s against the baseline's 0.3 s, `commit` 1.4 s against 0.2 s,
and `verify` 5.5 s against 1 s. The run of 17.88 s spent 14.6 s in `shards`, against 4.2 and 4.5 s; the cause is unknown.

## A busy machine distorted the comparison with Faiss

These figures are superseded by those of [earlier-performance.md](earlier-performance.md#one-core-against-faiss). They were
taken at a load average of 17 to 27, where Faiss' flat scan took two to three times as long as on the idle machine. That made the
bound of 3x on `uniform` look met; it is 1.9x to 2.4x.

Construction at `a8fed98`:

| Input | `construction_seconds` | Warm, s | Faiss' adaptive k-means tree, s | Median rate ratio | The same, warm | `total_seconds` |
|---|---|---|---|--:|--:|---|
| `skewed`, 2M | 2.70, 3.12, 2.69 | 1.87, 1.92, 1.36 | 3.39, 5.37, 3.65 | 1.36 | 2.69 | 12.8, 15.7, 12.5 |
| `skewed`, 8M | 9.02, 8.65, 7.34 | 4.99, 5.92, 6.46 | 18.70, 15.90, 16.59 | 2.07 | 2.69 | 34.7, 27.0, 28.9 |
| `manifold`, 2M | 2.53, 2.75, 1.90 | 1.72, 1.87, 2.55 | 3.56, 4.99, 3.11 | 1.64 | 2.07 | 11.5, 13.8, 10.3 |
| `manifold`, 8M | 8.86, 9.29, 10.27 | 6.77, 7.59, 6.31 | 16.10, 15.44, 14.63 | 1.66 | 2.32 | 31.8, 27.3, 34.3 |

Search at `9490adf`, in milliseconds per query:

| Input | Query | Single | Faiss | Ratio | In batches of 60 | Faiss | Ratio |
|---|---|---|---|--:|---|---|--:|
| `manifold`, 2M | k = 10 | 3.8, 3.2, 6.1 | 98, 70, 73 | 11.9-25.6 | 2.0, 2.2, 2.5 | 9.1, 8.1, 6.9 | 2.8-4.6 |
| | k = 100 | 6.8, 6.5, 9.4 | 110, 94, 66 | 7.0-16.1 | 4.0, 4.6, 5.2 | 11, 10, 6.3 | 1.2-2.7 |
| | k = 1,000 | 16, 19, 26 | 86, 90, 66 | 2.6-5.4 | 12, 13, 19 | 9.2, 9.2, 6.5 | 0.3-0.8 |
| | Radius | 6.2, 4.6, 8.7 | 92, 122, 77 | 8.8-26.5 | 2.6, 2.7, 3.9 | | |
| | Box | 18, 27, 17 | | | 7.2, 7.8, 6.9 | | |
| `uniform`, 2M | k = 10 | 15, 18, 24 | 98, 84, 77 | 3.2-6.4 | 7.5, 7.7, 7.2 | 7.7, 7.7, 5.8 | 0.8-1.0 |
| | k = 100 | 41, 28, 29 | 61, 83, 76 | 1.5-2.9 | 17, 17, 20 | 6.2, 9.2, 6.6 | 0.3-0.5 |
| | k = 1,000 | 74, 68, 73 | 72, 91, 66 | 0.9-1.3 | 68, 65, 64 | 6.8, 10, 9.1 | 0.1-0.2 |
| | Radius | 32, 27, 35 | 66, 91, 73 | 2.1-3.3 | 10, 9.1, 17 | | |
| | Box | 26, 28, 21 | | | 11, 10.0, 11 | | |
| Fingerprint descriptors, 80,000 | k = 10 | 0.74, 0.80, 0.69 | 3.6, 4.4, 2.5 | 3.6-5.6 | 0.51, 0.57, 0.47 | 0.33, 0.39, 0.24 | 0.5-0.7 |
| | k = 100 | 1.9, 1.9, 1.7 | 3.7, 4.4, 2.4 | 1.5-2.3 | 1.6, 1.4, 1.4 | 0.37, 0.49, 0.32 | 0.2-0.3 |
| | k = 1,000 | 5.3, 5.7, 5.3 | 4.1, 5.1, 3.2 | 0.6-0.9 | 4.8, 7.2, 4.4 | 0.61, 0.81, 0.59 | 0.1 |
| | Radius | 1.7, 2.3, 1.5 | 2.7, 3.9, 2.2 | 1.5-1.7 | 0.76, 1.2, 0.80 | | |
| | Box | 1.5, 2.0, 1.4 | | | 0.73, 1.1, 0.82 | | |
