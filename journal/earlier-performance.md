# Performance before 0.4.0

These measurements were in the manual until 0.5.0, and predate the bug fixes of 0.4.0. "Now" and "current" mean the named commit. Rows are `skewed` unless stated, and the
machines are those of [performance.md](../docs/performance.md#hardware), with AVX-512. `1bf1ada`, `227a98c`, `6fa6409`, `75ab248`, `783de49`, `8b58f8f`, `e6d7283` and `f9d1a57` were merged as `f6f3239`.

## Targets

| | Workload | Target | Result | Floor | Hardware |
|---|---|---|---|---|---|
| B1 | [Rebuild](#two-billion-rows) 2B rows on 400 workers under load | 50 s | **Missed:** 125 s on `manifold` | | Small |
| B2 | 200M rows on 1,000 workers | 20 s | Not measured; 0.1.0 took 41.6 s | | Small |
| B3 | [200M rows on 40 workers](#rebuilds) under load, against release 0.1.0 | 2.7x; 40 s | **Missed:** 1.6x, 63 s on `skewed`; over 1.9x, 74 s on `manifold` | 18 s for the bytes alone | Small |
| B4 | [One-core construction](#construction) against Faiss' k-means tree | 3x | **Missed:** 1.6x to 1.9x; 2.5x to 2.7x in a warm JVM (`4017c12`) | 4x to 5x, calculated | Large |
| | The whole `local build` against 0.1.0 | 2x | **Missed:** 1.1x to 1.4x | | Large |
| B5 | Leaf error and rows scanned, against that tree | 1.03x, 1.25x | Met: at most 1.027x and 1.045x (`21925fe`) | | Large |
| B6 | A 40% cluster, or 30% duplicates and near-duplicates, against neither | 1.1x | Met for the cluster: `skewed` takes 0.95x of `manifold` without load. **Missed** for [duplicates](../journal/pass-balancing.md#duplicates): about 1.35x, calculated | 1x | Small; large |
| B7 | [All bytes between nodes](#rebuilds), against the input | 1.45x | Met: 1.29x | | Small |
| B8 | [5% of the workers lost](#overload-and-failures) | 1.15x | Met in one run: 1.05x | | Small |
| B9 | [5M rows on each of eight 8-core workers](#rebuilds) | 8 s | **Missed:** 13 to 30 s | | Small, with 8 cores |
| B10 | [Eight workers on one machine](#rebuilds), against the baseline | 2x, in the worst run too | **Missed:** 1.5x; 0.67x | | Large |
| B11 | [Peak disk](../docs/operations.md#disk-space) against the input | 8x | **Missed:** 10.1x, calculated | | |
| B12 | [B3 under the standard load, and beyond saturation](#overload-and-failures), against no load | 1.15x; 3x | **Missed:** 1.2x on `skewed`, 1.4x on `manifold`; 3.1x | | Small |
| Q1 | [p99](#queries) at B3: idle, and during a build | 100 and 250 ms | **Missed:** 244 to 487 ms, and 662 to 1,546 ms | | Small |
| | [p99 at B1](#two-billion-rows) | 100 and 250 ms | **Missed:** 858 and 5,349 ms | | Small |
| | p99 at B3 in a build that loses two workers | 1 s, no errors | **Missed:** 1.5 s; no errors | | Small |
| Q2 | [One-core 10-NN](#search) on 2.47M real rows against Faiss' flat index: single, batches of 256 | 10x, 8x | **Missed:** 7.5x, 13x and 7.3x; 2.8x to 3.3x (`bdda559`) | | Large |
| Q5 | [Processor time of boxes](#boxes) on `manifold` and real rows, against release 0.1.0 | 0.5x | Met for partial boxes on a builder: 0.30x to 0.48x. **Missed** for cubes, 0.58x to 0.77x, and on other replicas (`ac7385b`) | | Large |

## Rebuilds

```sh
gngtree dataset generate prints --count 200M --distribution manifold --seed 1
gngtree dataset retention prints --versions 1
gngtree build submit prints --wait
benchmarks/run rebuild --dataset prints --distribution manifold --data-seed 1 --discover-workers --explain \
  --warm-up-seconds 25 --idle-seconds 20 --after-seconds 10 --cache-file cache.json
```

Each run starts a new cluster and builds once without queries. It then rebuilds under the [standard load](../benchmarks/README.md#the-standard-load).
Release 0.1.0 and the current code alternated on the same machines. The three current runs are from `8b58f8f`, `1bf1ada` and `6fa6409`, which differ in
admission and preloading. In them, no query failed, no worker was declared down, and at least 200 distinct answers per run equalled a full scan. Both programs' first builds
gave the same digests.

| Seconds | Now | 0.1.0 | First build, now | First build, 0.1.0 |
|---|---|---|---|---|
| B3, `skewed` | **62.6, 58.9, 63.4** | 100.9, 104.1, 101.3 | 74.3, 71.2, 68.3 | 111.4, 109.2, 111.4 |
| B3, `manifold` | **74.1, 74.3, 77.0** | Overloaded; unfinished after 230, 160 and 150 | 70.0, 67.6, 66.0 | 117.2, 116.9, 114.7 |
| B9, 40M `manifold` rows | 15.8, **30.2**, 13.2 | 35.6, 35.5 | 15.7, 32.1, 15.5 | 38.5, 38.3 |

| Seconds at B3, third run | scan | train | partition | shards | commit |
|---|--:|--:|--:|--:|--:|
| `skewed` | 2.4 | 7.0 | 5.6 | 46.9 | 0.9 |
| `manifold` | 3.3 | 2.7 | 6.3 | 63.7 | 0.5 |

A build at B3 sends 66 GB for 51 GB of input; 0.1.0 sends 133 to 148 GB. The bottleneck is the processor time of those bytes, which takes about a third of
each core during `shards`. A plain all-to-all transfer costs 10 to 12 s per GB on these machines, which gives the floor. The cause of B9's slow run is unknown.

On the large machine, `benchmarks/rebuild-local 10000000 8` took 5.1, **13.1**, 5.0 and 5.0 s at `8b58f8f`. The baseline, `f4784f0`, took 8.6, 8.8, 6.1 and 6.7 s in
alternation. The slow run was idle for 10 s, [possibly](stragglers.md) in a stall of the shared disk.

### Two billion rows

One run of the same commands with 2B `manifold` rows on 400 workers, at `783de49`. Release 0.1.0 did not run beside it.

| | Result |
|---|---|
| First build | 118.6 s, with 690 GB between nodes |
| Rebuild | **125.0 s:** `scan` 5.8, `train` 29.7, `partition` 7.5, `shards` 76.9, `commit` 4.3 |
| Median and p99 of queries | 76 and 858 ms idle; **397 and 5,349 ms** during the build |
| Failed queries; workers declared down | 0; 0 |
| Answers equal to a full scan | All of 200 distinct queries |
| `verify` | Passed |

### Overload and failures

B3, one run each. The comparison is another build on the same cluster.

| Condition | Seconds | Comparison | Ratio |
|---|--:|---|--:|
| `skewed`, standard load (`6fa6409`) | 63.4 | 51.7 without load | 1.23 |
| `manifold`, standard load (`6fa6409`) | 77.0 | 54.6 without load | 1.41 |
| `manifold`, `--rate 280 --no-query-retries`; 65 queries a second were answered and the others refused (`783de49`) | 153.8 | 49.2 without load | 3.13 |
| `manifold`, standard load, 2 of 40 workers cut off during `shards`; no query failed (`227a98c`) | 73.1 | 69.7 without faults | 1.05 |

The cluster saturates at about 120 queries a second on `manifold`. **A restart of all nodes under the standard load on `manifold` overloaded it for over a minute**
(`f9d1a57`). [The journal](rebuild-under-load.md) has all runs.

On one 32-core machine with one-core workers, three runs each:

| Condition | Result |
|---|---|
| [Two of six workers are lost in a rebuild](K19-worker-loss-under-load.md), at half of the query capacity | No query failed. The rebuild took 23 to 26 s, against 7 to 8 s without the loss |
| [128 clients saturate two workers](K18-build-starvation.md) | 115 to 135 answers a second. The rebuild took 3.0 to 4.4 times as long as without load |

## Queries

Latency in ms from the intended send time, in the B3 runs of [Rebuilds](#rebuilds): the median and the p99, each as the median of the three runs. There is no result cache.
The bursts of 40 probes are 7% of the queries, so they set the overall p99.

| Window | Query | `skewed` | 0.1.0 | `manifold` | 0.1.0 |
|---|---|---|---|---|---|
| Idle | Single kNN | 33, 85 | 33, 111 | 49, 123 | 56, 222 |
| | Burst | 247, 306 | 376, 391 | 322, 477 | 532, 702 |
| | Radius | 29, 74 | 30, 110 | 43, 92 | 48, 182 |
| | Cube | **34**, 77 | 28, 92 | 51, 134 | 66, 219 |
| | Partial box | **40**, 68 | 37, 142 | 51, 111 | 83, 1,743 |
| During the build | Single kNN | 91, 296 | 101, 325 | 174, 431 | Overloaded |
| | Burst | **539**, 750 | 419, 1,227 | 872, 1,136 | |
| | Radius | 80, **270** | 86, 255 | 144, 346 | |
| | Cube | 91, 270 | 94, 281 | 184, 367 | |
| | Partial box | 121, 676 | 144, 7,373 | 191, 382 | |

Bold figures are slower than the release's. Medians of one program differ by up to 25% between runs, and those of bursts by 60%. During `shards`, searches
share each core, and their messages each network queue, with the bulk transfers.

## Generating, importing and verifying

At `e9aa34e` unless stated.

| Operation | Workers | Seconds | Floor (calculated) |
|---|--:|---|---|
| Generate 2B rows | 400 | 33 | Each worker generates its 15M rows itself: 2 s to write them, plus the generator's time |
| Generate 200M rows | 40 | 24 to 38; 103 with one very slow machine | The same |
| Generate 200M rows (`f4010db`) | 998 | 15 | Under 2 s; new JVMs and connections dominate |
| Import a 10 GB `.fbin` file with `--on-workers` | 40 | 16.5, 14.9 | 6 s for two copies over the network |
| Upload a 5 GB file through 16 workers, from four cores of a client (`9d40a06`) | 40 | 20.8, 18.2, 16.3; in new worker JVMs 28.6, 25.8, 28.2 | 7 to 8 s for the client's network (measured) |
| Verify 200M rows | 40 | 18.7 to 19.6 | As below |
| Verify 2B rows | 400 | 23.0 | 5 s to read 9.6 GB per worker, and about 7 s to reassign its rows |

All of these run in parallel. Verifying and importing on the workers take 1.5 to 3 times their floors, and an upload 2 to 4 times.
An upload waits for each chunk's replicas, which are sent only after the whole chunk has arrived. On other machines, an earlier client took up to 55 s;
[the journal](input-formats.md#where-an-upload-waits) compares both clients on the same ones.

## One worker

`benchmarks/measure-worker` on the large machine, with one replica; [the journal](worker-scale.md) has the runs.

| Worker | Result |
|---|---|
| One core and the heap of a 4 GiB machine, 50M rows (`21925fe`) | Resident memory peaked at 2,458 MiB |
| 32 cores, 20M rows (`fd9b4c0`) | 7.7 cores busy on average, since one disk limits it; 21.3 on tmpfs |

## One core against Faiss

Construction ran at `4017c12` on the large machine against Faiss 1.7.4 with AVX2, in three alternating rounds. Each measurement is a new
process pinned to one core. The seven inputs ran at the same time on seven cores, and the machine was otherwise idle.
Rounds of one commit differ by up to 60%, so small differences mean nothing.

### Construction

```sh
benchmarks/compare-construction /path/to/benchmark_peers.py /path/to/python --core 0
```

This times `gngtree local build --threads 1`. *Warm* is `construction_seconds` of the third build in one JVM. **Both
ratios miss B4's target of 3.**

| Input | `construction_seconds` | Warm, s | Faiss' adaptive k-means tree, s | Median rate ratio | The same, warm | `total_seconds` |
|---|---|---|---|--:|--:|---|
| `skewed`, 2M | 1.93, 1.93, 2.11 | 1.17, 1.35, 1.12 | 3.08, 3.14, 4.11 | 1.63 | 2.63 | 7.8, 8.3, 9.6 |
| `skewed`, 8M | 6.68, 8.03, 7.80 | 4.63, 5.37, 5.03 | 11.77, 15.86, 11.54 | 1.76 | 2.54 | 21.4, 24.0, 23.2 |
| `manifold`, 2M | 1.79, 1.82, 1.72 | 1.32, 1.48, 1.10 | 2.96, 4.37, 2.98 | 1.73 | 2.71 | 7.9, 8.6, 7.9 |
| `manifold`, 8M | 6.38, 7.26, 6.96 | 4.45, 4.51, 4.70 | 11.88, 14.00, 11.75 | 1.86 | 2.67 | 21.9, 23.9, 24.0 |

The work differs. Faiss only partitions row indexes; construction here also regroups the rows and computes boxes and
hashes. It includes JIT compilation, but not the warm-up of the distance and encoding kernels. `total_seconds` adds JVM
start, that warm-up, reading, encoding and writing.

The whole command against 0.1.0 follows, at `75ab248`. The two alternated on one core of a busy 32-core machine, with the input in the
page cache. **It misses B4's target of 2x.** Compilation and start-up take about half of the smaller builds.

```sh
time taskset -c 0 gngtree local build rows.fbin --output index --threads 1
```

| Input | 0.1.0, s | Now, s | Ratio of medians | `construction_seconds` of 0.1.0 | Now |
|---|---|---|--:|---|---|
| `skewed`, 2M | 12.1, 11.4, 10.9 | 9.9, 8.8, 11.7 | 1.15 | 2.09, 1.98, 1.96 | 2.65, 2.51, 3.39 |
| `skewed`, 8M | 26.7, 25.3, 23.4 | 22.8, 22.2, 20.6 | 1.14 | 7.66, 6.13, 6.40 | 8.47, 7.99, 6.95 |
| `manifold`, 2M | 12.6, 12.2, 11.1 | 8.8, 8.9, 8.7 | 1.40 | 2.17, 2.02, 1.96 | 2.33, 2.47, 2.39 |
| `manifold`, 8M | 26.6, 24.4, 27.9 | 21.6, 21.8, 23.9 | 1.22 | 6.74, 6.49, 7.98 | 7.47, 7.36, 8.59 |

Other indexes of 2M `skewed` rows follow, beside gngtree at `21925fe`. The peers' times come from `benchmark_peers.py ROWS.fbin PROBES.fbin`, and leave
out reading the input and writing the index.

| Index | Thousand rows per second and core | Work |
|---|---|---|
| gngtree, warm | 1,770, 1,887, 1,786 | Leaves of at most 1,024 regrouped rows, with boxes and hashes |
| gngtree, `construction_seconds` | 957, 1,081, 985 | The same in a new JVM |
| gngtree, `total_seconds` | 189, 251, 235 | The whole command, from the input file to an index on disk |
| Faiss, adaptive k-means tree | 660, 738, 702 | The same leaf size; partitions only row indexes |
| Faiss, k-means tree | 453, 432, 349 | The same, with 32 children for small tree nodes too |
| Faiss `IndexIVFFlat` | 56, 64, 63 | One level of 4,000 lists, to which it copies the rows; its search is approximate |
| The same with an HNSW quantizer | 62, 61, 62 | The assignment is approximate too |
| SciPy `cKDTree` | 330, 259, 299 | Binary splits on one coordinate, in float64; leaves of at most 64 row indexes |
| scikit-learn `KDTree` | 48, 45, 51 | Median splits in float64, with boxes; `leaf_size=64` |
| scikit-learn `BallTree` | 54, 44, 48 | The same with balls |

```sh
/path/to/python benchmarks/compare-tree-quality /path/to/benchmark_peers.py rows.fbin probes.fbin --seeds 1 2 3
```

Ratios to Faiss' tree at `21925fe`, for seeds 1 (the default), 2 and 3. The 8M rows are from `compare-construction`, with seed 1.

| Input | Leaf count | Mean squared distance to the leaf mean | Rows that boxes and balls leave to a 10-NN query |
|---|---|---|---|
| `skewed`, 2M | 1.000, 1.000, 0.997 | 0.947, 0.944, 0.980 | 1.032, 1.045, 1.043 |
| `manifold`, 2M | 1.003, 1.000, 0.998 | 1.009, 1.010, 1.008 | 1.010, 1.007, 1.010 |
| Fingerprint descriptors, 80,000 | 0.965, 1.035, 0.988 | 1.027, 1.003, 1.015 | 1.016, 1.005, 1.007 |
| `skewed`, 8M | 0.957 | 1.021 | Not measured |
| `manifold`, 8M | 1.000 | 1.008 | Not measured |
| Target | 0.85 to 1.15 | at most 1.03 | at most 1.25 |

### Search

```sh
benchmarks/compare-search /path/to/python --core 4 --files ROWS.fbin PROBES.fbin
```

Milliseconds per query for the 10 nearest of 2,473,919 fingerprint descriptors, with 256 probes and rows read from row files, in three
alternating rounds at `bdda559` (512 bits) and `daed5bd` (the rest). The large machine was heavily loaded, so these are the thread's processor
times, where the script reports elapsed times. In each run five answers per query type equalled a full scan.

| Vectors | Single | Release 0.1.0 | Faiss 1.10 `IndexFlatL2` | In a batch of 256 | Release 0.1.0 | Faiss |
|---|---|---|---|---|---|---|
| 512 bits | 5.5, 5.3, 7.5 | 10.7, 7.9, 8.9 | 41, 69, 55 | 1.50, 1.29, 1.35 | 4.5, 3.4, 4.2 | 4.2, 4.2, 4.1 |
| `-XX:UseAVX=2` | 8.6, 9.7, 10.2 | 12.0, 13.4, 13.4 | | 2.3, 3.2, 2.8 | 6.8, 6.3, 6.0 | |
| `-XX:MaxVectorSize=16` | 9.8, 9.0, 11.1 | 11.9, 19.6, 11.6 | | 2.5, 3.6, 3.7 | 9.6, 14.9, 5.6 | |

**Q2 is missed for batches, and for single queries in two rounds of three.** A query reads about 25 rows.

Radius queries on the same rows, at 512 bits with 32 probes:

| Query | Single | Release 0.1.0 | In one batch | Release 0.1.0 |
|---|---|---|---|---|
| Radius, 100 hits | 4.8, 7.6, 6.5 | 8.6, 13.6, 13.8 | 1.4, 2.2, 1.8 | 4.9, 6.9, 6.7 |

[The journal](batch-search.md) has `skewed`, `manifold` and near-duplicate rows.

[Another entry](cold-scan.md) replays one of 40 workers of a 200M-row version on one core. At `e6d7283`, a `manifold` query costs that
worker 1.3 to 1.6 ms for k = 100, and 3.6 to 4.0 ms for a box. A `skewed` one costs 0.12 ms, and 0.4 to 0.6 ms.

## Boxes

```sh
benchmarks/run-search --directory DIRECTORY --distribution manifold --count 5000000 --probe-count 24 \
  --workloads box,partial-box,six-axis-box,narrow-box --cells EXACT
```

Milliseconds of processor time per query on one thread of the loaded large machine, at `ac7385b`, for 5M generated rows or 2,473,919
fingerprint descriptors in the page cache. The release lacks these [workloads](../benchmarks/README.md#search-on-one-core), so a separate driver
passed the same 24 boxes to both versions, alternately in one JVM. Each figure is the median of three passes in one of three runs. All answers
were equal. Subtrees have about 5,000 rows; large ones have up to 500,000, as on a cluster's workers.

| Rows | Box | Release 0.1.0 | Builder | Ratio | Ratio with `-XX:UseAVX=2` | Another replica |
|---|---|---|---|---|---|---|
| `manifold` | Cube | 22.0, 23.8, 25.1 | 15.7, 13.8, 15.3 | 0.58 to 0.71 | 0.60 to 0.62 | 23.9, 24.2, 25.0 |
| | Partial | 24.3, 28.0, 31.2 | 10.8, 13.4, 13.9 | 0.44 to 0.48 | 0.42 to 0.51 | 26.4, 31.6, 30.8 |
| | Six axes | 19.2, 20.3, 21.1 | 8.7, 7.6, 9.4 | 0.38 to 0.45 | 0.38 to 0.43 | 16.3, 14.5, 17.6 |
| | Narrow | 73.3, 61.3, 70.0 | 10.7, 7.3, 10.9 | 0.12 to 0.16 | 0.13 to 0.16 | 113.9, 101.4, 122.3 |
| `manifold`, large subtrees | Cube | 21.3, 17.9, 22.4 | 12.4, 11.4, 13.2 | 0.58 to 0.64 | | 25.1, 21.5, 24.3 |
| | Partial | 25.1, 25.1, 25.6 | 8.9, 7.6, 8.8 | 0.30 to 0.36 | | 30.8, 30.2, 29.2 |
| | Six axes | 17.3, 17.1, 17.7 | 5.0, 5.0, 5.9 | 0.29 to 0.33 | | 13.1, 13.9, 14.6 |
| | Narrow | 63.3, 52.6, 75.9 | 7.6, 5.7, 7.4 | 0.10 to 0.12 | | 126.8, 103.2, 130.7 |
| Fingerprints | Cube | 13.5, 11.3, 12.2 | 10.5, 8.1, 9.1 | 0.71 to 0.77 | 0.59 to 0.73 | 22.1, 18.2, 19.1 |
| | Partial | 17.0, 17.9, 17.5 | 8.2, 7.5, 5.3 | 0.31 to 0.48 | 0.40 to 0.43 | 27.4, 24.2, 21.4 |
| | Six axes | 10.9, 8.8, 10.8 | 4.7, 3.4, 4.6 | 0.38 to 0.43 | 0.34 to 0.41 | 13.5, 10.2, 11.4 |
| | Narrow | 31.5, 33.1, 38.2 | 4.2, 5.3, 5.7 | 0.13 to 0.16 | 0.14 to 0.16 | 47.0, 54.7, 66.6 |
| `skewed` | Cube | 1.8, 1.6, 1.6 | 1.8, 1.7, 1.7 | 1.01 to 1.07 | 0.98 to 0.99 | 3.3, 3.0, 3.0 |
| | Partial | 4.9, 3.8, 4.6 | 2.8, 2.2, 2.8 | 0.58 to 0.60 | 0.58 to 0.60 | 7.7, 6.8, 7.3 |
| | Six axes | 4.7, 4.4, 4.5 | 2.5, 2.4, 2.4 | 0.53 to 0.55 | 0.49 to 0.55 | 6.9, 6.4, 6.5 |
| | Narrow | 12.0, 10.5, 12.6 | 3.6, 3.4, 4.0 | 0.30 to 0.33 | 0.28 to 0.32 | 23.8, 22.5, 25.3 |
| `uniform` | Cube | 27.5, 29.3, 29.8 | 32.4, 34.6, 33.2 | 1.12 to 1.18 | 0.98 to 1.19 | 31.0, 32.5, 38.6 |
| | Partial | 31.6, 29.6, 33.5 | 16.1, 13.9, 17.3 | 0.47 to 0.52 | 0.41 to 0.49 | 33.6, 29.1, 39.3 |
| | Six axes | 24.0, 25.3, 25.4 | 9.2, 10.2, 10.7 | 0.38 to 0.42 | 0.36 to 0.41 | 23.1, 24.3, 30.9 |
| | Narrow | 65.6, 53.4, 71.6 | 9.0, 6.2, 8.5 | 0.12 to 0.14 | 0.12 to 0.14 | 49.5, 41.6, 53.7 |

**On a builder, Q5 is met for partial boxes and missed for cubes. On another replica it is missed for both.** A builder has an exact
[cell file](../docs/file-formats.md). Another replica has a decoded one (`--cells DECODED`), or for `uniform` scans its unrotated codes (`--cells NONE`), which
with AVX2 takes 1.3 to 1.6 times the release's time. That column reads rows locally, whereas a replica without a row file reads them over the network.

Encoding an exact cell file takes about 50 ns per row. [The journal](box-cells.md) has the gain of each change.
