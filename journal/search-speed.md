# Search speed

Exact search on one core. [query-speed.md](query-speed.md) has the distributed path and the projected codes, and
[earlier-performance.md](earlier-performance.md#search) the comparison with Faiss.

## The problem

A k = 100 query on 40M `skewed` rows selected 33 of 64 shards, although 4.5 held a row that passed the projected codes. So
nearly every worker saw nearly every query. A kNN search also read its first leaf whole, and then each leaf under whatever
limit it had at that time.

## How it was measured

All figures are measured unless marked, on a 32-vCPU AMD EPYC VM with AVX-512. **It was shared and overloaded** (load
average 20 to 80), and the same code varied by up to 3x between runs. Counts are exact. For times, the variants were loaded
into one JVM and alternated, at least five passes of 60 probes each; a figure is the mean of each query's median.
Even so, differences below 10% mean nothing. The variants' answers were equal in every pass.

`skewed` is 40M rows in 64 shards of 625,000, the size in a cluster, searched in the steps of a cluster
(`benchmarks/run-search --workers 8`), with one far probe in ten. A time is the sum over all workers, with the rows in the
page cache. `manifold` and `uniform` have 2M rows in about 550 subtrees, and "real" is 80,000 fingerprint descriptors.

| All changes together, ms | Before | After | Shards before | After |
|---|--:|--:|--:|--:|
| `skewed`, k = 100 | 13.2 | 9.3 | 33 | 6 |
| In batches of 60 | 5.6 | 4.6 | 33 | 6 |
| Radius, 100 hits | 7.4 | 4.4 | 33 | 6 |
| Box, 276 hits | 7.9 | 7.5 | 30 | 12 |
| 12M rows in 3,000 shards, k = 100 | 16.6 | 13.6 | 281 | 122 |

Two runs of the comparison with Faiss were stopped early and replaced, because they timed the JIT compiler and passes of
0.1 s. For k = 10 they gave ratios of 8.0 to 21 on `manifold` (1.4 to 3.1 in batches), 2.4 to 4.7 on `uniform` and 0.6 to
2.5 on the real rows. The benchmark now repeats a phase until the compiler is idle.

## Splitting hyperplanes

A row is nearer to its own centre than to any sibling, so it lies in a polytope that the upper tree already describes. No
byte is added to a shard or to the manifest, and the build does no work for it.

Shards selected for k = 100 at the seed shard's bound, for 30 ordinary and 10 far probes:

| Bound | 64 shards | Far | 12M rows in 3,000 shards | Far |
|---|--:|--:|--:|--:|
| Hyperboxes and balls | 34.4 | 33.3 | 351 | 472 |
| Plus the plane with the nearest centre, at each level | 6.9 | 13.2 | 214 | 386 |
| Plus the farthest single plane | 6.8 | 13.0 | 192 | 379 |
| Planes combined, one step per level | 6.5 | 12.3 | 177 | 366 |
| **Four steps** | 6.4 | 12.2 | 171 | 362 |
| Shards with a row that passes the projected codes | 4.5 | 7.3 | 152 | 327 |

I had expected the gain inside the large cluster. It comes mostly from other clusters: a subtree that mixes clusters has a
box and a ball that cover most of the space. Combining planes matters where the data has no gaps. On `manifold` it leaves
237 of 520 subtrees, and a search filters 1.08M rows instead of 1.50M. Stopping when a step ends below a quarter of the
limit changed that count by 30 rows.

A worker that has the manifest applies the same bounds to its subtrees. That step was not measured by itself. With the
router, it cuts the searched subtrees of a `skewed` query from 112 to 13 and the filtered rows from 869,000 to 606,000.

**The router at the size of 2B rows** was simulated with 6.4M rows in 3,200 shards and 24,350 subtrees. There, k = 1 has
the radius of about k = 300 at 2B rows. Thread CPU time of three passes of 300 probes, before and after in separate JVMs:

| | Before | After |
|---|---|---|
| kNN: mean ms | 0.90, 1.59, 1.42 | 0.38, 0.38, 0.35 |
| kNN: shards, mean and median | 201, 82 | 62, 24 |
| Box: mean ms | 0.33, 0.34, 0.36 | **1.13, 1.09, 1.06** |
| Box: shards, mean and median | 124, 51 | 109, 32 |
| Heap of the router, and time to create it | 27 MB, 0.11 s | **62 MB,** 0.21 s |

A cube reaches about twice as far along an oblique normal as the ball with the same hits, so boxes gain little and pay
for the steps. That manifest has 14.4 MB, or 590 bytes per subtree: 6.7 MB of upper tree and 7.7 MB of summaries.

**Planes inside a subtree were not built.** At the final limit they would cut the filtered rows of ordinary `skewed` probes
to 385,000, and those of `manifold` to 699,000 (simulated). But testing a leaf reads about 1.5 KB of centres and distances
to save a scan of 4 KB one time in three (calculated). A leaf's own ball, in all dimensions or in the projection, would
exclude only 8% and 3% of the filtered rows.

## Reading candidates last

The distance to the far corner of a row's cell is a sound kNN bound, but about 1.35 times the true squared distance
(calculated), which is too loose for the projected codes. The distance to the cell's centre is within about 3%. So the
search filters with the k-th smallest such estimate plus a margin, reads the candidates once at the end, and checks that
the k-th exact distance is within that prediction. If it is not, the search is repeated with the exact bound. That happened
for one of 60 `manifold` probes at k = 10, and for no other probe at k = 10 or 100 on the four inputs.

| Rows compared; reads | Before | After |
|---|---|---|
| `skewed`, k = 10 | 692; 54 | 207; 55 |
| `skewed`, k = 100 | 1,653; 143 | 1,043; 143 |
| `manifold`, k = 10 | 607; 57 | 82; 49 |
| `manifold`, k = 100 | 1,556; 218 | 541; 201 |
| `uniform`, k = 10 | 1,375; 483 | 405; 368 |

**The reads hardly fell,** which I had not expected. Those of the loose early limit were in leaves that are read anyway.
The remaining candidates are those that 4-bit cells cannot exclude: a cell's lower bound is about 0.72 of the squared
distance (calculated). Only more bits per row would change that.

## Smaller changes

Milliseconds per query without and with the change. None touches the build.

| Change | Effect | Kept |
|---|---|---|
| A row's cells computed with the writer's SIMD kernel | real, k = 100: 2.03 to 1.84; `skewed`: 13.2 to 11.4 | yes |
| Boxes that exclude few cells read a leaf in storage order | `uniform`: 37.7 to 24.0, with the change above; `skewed` and `manifold`: none | yes |
| The threshold of that choice at 0, 100, 160 and 250 | `skewed`: 9.6, 9.6, 9.1, 9.7; `manifold`: 24.6, 22.8, 24.5, 25.4 | 160 |
| Box axes ranked by a Gaussian model, in groups of 2, 4 and 8 pairs | `skewed`: 6.9 to 6.9, 7.0, 7.9 | 4, as the same kernel serves both orders |
| Two blocks per pass over the table | 25% faster in the cache, but `manifold`: 4.6 to 5.6 | no |
| A constant stride for full blocks | real: 1.09 to 1.19 | no |
| Touching 16 leaves' projected codes before their scan | 35% faster on random 4 KB pieces, but `manifold`: 6.2 to 6.8 | no |
| Touching a leaf's selected blocks | `uniform`: 27.3 to 30.2 | no |
| Touching the children's regions together | `skewed` box: 11.0 to 10.5; `uniform` kNN: 21.2 to 22.9 | no |
| A read gap of 4 KiB instead of 16 | `skewed`: 11.4 to 10.9, but 323 reads instead of 143 | no |
| Transparent huge pages, in separate JVMs | `skewed`: 5.1 to 6.5; `uniform`: 31.0 to 31.6 | no |

Every attempt to steer the memory system lost to plain sequential reading.

## Shared scans, axis order, leaf size

**Shared scans.** A batch runs all its queries on a subtree while the codes are in the cache, which takes `uniform` from
24.9 to 9.3 ms per query and `manifold` from 4.6 to 2.1. Sharing inside the kernel was only tried in a microbenchmark. Two
queries per pass take 8.3 instead of 10.8 ns per block and query on projected codes, and 26.6 instead of 35.8 on full
codes. That is 0.05 ms of a `manifold` query and 0.3 ms of a `uniform` one, or 3% (calculated), so it was not built. The
rest of a batched query is spread over tables, regions, cell bounds and reads, none above 15% of the profile.

**Early abandonment.** A block is finished only when all its selected rows exceed the limit. At the final limit for k = 10:

| Axes that a block needs, of 64 (simulated) | Storage order | Largest expected difference first |
|---|--:|--:|
| Real | 46.5 | 35.7 |
| `manifold` | 56.8 | 48.9 |
| `uniform` | 51.1 | 43.1 |

Sorting would save a sixth of the lines and make the reads scattered. The existing check after every 16 axes was removed
without a separate timing. In the rotated basis, the first 8 of the 16 directions leave a survivor in 32% of the filtered
`skewed` leaves and in 85% of the `manifold` ones, so a second stage of projected codes would not halve the bytes.

**Leaf size.** One run each in separate JVMs, so only the counts and sizes can be compared.

| Leaf size | 256 | **1,024** | 4,096 |
|---|--:|--:|--:|
| `skewed` 8M, k = 100: filtered rows | 125,000 | 182,000 | 280,000 |
| Reads; 4 KiB pages | 69; 231 | 63; 389 | 88; 650 |
| ms | 4.1 | 2.9 | 5.4 |
| Shard bytes per row | 219.7 | 215.6 | 219.5 |
| `manifold` 2M, k = 10: filtered rows | 1,153,000 | 1,415,000 | 1,448,000 |
| ms | 8.0 | 4.1 | 3.6 |
| Construction, s | 2.3 | 1.9 | 1.7 |

Leaves of 256 have four times the nodes for a third fewer rows, so the default stays.

**Error-driven splits.** A temporary builder also split leaves of more than 32 rows whose mean squared error exceeded 1.5.
On 4M `skewed` rows the error fell from 0.88 to 0.56 and the leaves rose from 8,418 to 10,852, for 0.3% more bytes. The
filtered rows fell from 113,000 to 102,000, and the 45 reads stayed. The planes already exclude most mixed leaves. Its build
cost was not measured fairly, as it computed the errors in an extra scalar pass.

## The floor

A `skewed` k = 100 query scans 10,100 projected and 1,320 full blocks, or 7.9 MB, and copies 3.1 MB from the page cache.
On the loaded machine a core read 3 GB/s in random 4 KB pieces and 6 GB/s sequentially, which gives 1.8 to 3.7 ms
(calculated). The scan is 54% of the profile and the reads 10%, while the same scan from the cache would take 0.2 ms.
**Search is bound by memory,** so only fewer bytes help. The 80,000 real descriptors fit in the cache. There, reading, unpacking
and bounding candidates is more than half of the profile, while Faiss has its rows in memory.

## Soundness

`RouterSoundnessTest` puts rows within rounding of a plane and queries on its normal, and repeats that at every SIMD width.
Removing one guard at a time fails the properties for this many of the 14 input kinds:

| Guard | Failing kinds |
|---|--:|
| The assignment's rounding error in a plane's offset | 10 |
| The margins of a cell's lower bound | 14 |
| The check of the predicted limit | 5 |
| The float64 margins of the planes, the normal and the box's half-widths | 0 |

The last are 2^-34 or less, beside an assignment margin of at least 2^-15, so they rest on the analysis in the comments.

## An apparent slowdown after the kernels were split

`21925fe` and `e9aa34e` alternated three times on an idle machine. Measured ms per single query on 2M `manifold` rows:

| Commit | k = 10 | k = 100 | k = 1,000 | Radius |
|---|---|---|---|---|
| `21925fe` | 2.07, 2.06, 2.07 | 4.00, 3.83, 3.93 | 11.9, 10.8, 11.3 | 4.08, 3.19, 3.31 |
| `e9aa34e` | 2.42, 2.19, 2.32 | 4.94, 4.85, 4.39 | 10.5, 13.2, 11.1 | 3.15, 3.32, 3.22 |

The two workloads that run first were 12% and 23% slower, and the ranges did not overlap. The suspects were JIT compilation, since the
filter kernels became three classes (`fb31b13`), and smaller shards ([small-leaves.md](small-leaves.md)).

**It did not reproduce, so the split stays.** The same commits alternated eight times on a machine that ran nothing else
(`benchmarks/run-search --distribution manifold --probe-count 60 --workloads knn-10,knn-100`, on one core):

| Commit | k = 10 | Median | k = 100 | Median |
|---|---|--:|---|--:|
| `21925fe` | 2.09, 1.84, 2.35, 2.23, 2.16, 1.89, 2.10, 2.09 | 2.10 | 3.98, 3.48, 4.66, 3.82, 4.10, 3.66, 4.22, 4.25 | 4.04 |
| `e9aa34e` | 2.05, 1.97, 2.56, 1.97, 2.09, 1.99, 2.61, 2.05 | 2.05 | 3.98, 4.00, 3.76, 3.81, 4.07, 4.05, 4.16, 3.72 | 3.99 |

One commit's runs differ by up to 34%, and of two equal versions, a given one loses all of three runs to all of the other's one time in 20
(calculated). Three runs cannot show a difference of this size.

| Suspect | Check | Result |
|---|---|---|
| Smaller shards | Both commits built the index | The nine shard files are identical. Only the manifest, which stores the target size, differs |
| More work | Reads, pages, filtered and compared rows | Equal |
| Boxed vectors | Bytes allocated per query | 263,000 to 267,000 for k = 10 and 530,000 to 536,000 for k = 100, in both |
| Other compiled code | Both commits in one JVM with alternating passes, six JVMs, on a loaded host | New over old for k = 10: 0.94, 1.05, 0.96, 1.01, 1.38, 0.99. For k = 100: 1.00, 1.04, 0.98, 0.94, 0.98, 0.99 |

The JVM with 1.38 was still compiling, and its next workload gave 0.98. One source of variation is the heap, which `run-search` does not
touch in advance as a worker does: early phases had from 0 to 130 page faults per query, with either commit.

An earlier comparison of `e9aa34e` with Faiss ran on a busy host, where Faiss' single queries took 56 to 135 ms instead of 31 to 38. It gave 15x to 18x on
`manifold`, 2.5x to 4.5x on `uniform` and 3.3x to 4.5x on the real rows, and for construction 1.6x to 2.1x. The docs use the idle machine's lower ratios.

## The 80,000 real descriptors

A k = 10 query filters 51,000 rows, scans 555 blocks of full codes, bounds 1,150 cells, copies 160 pages and unpacks 205 rows. Its profile in
batches is flat: 17% unpacking, 15% the kernel's copy from the page cache, 15% cell bounds, 10% full codes and 5% projected codes.
JFR attributed much of that to the wrong inlined methods, so these shares are from `perf` with the JVM's symbol map.

Each variant ran in one JVM with the unchanged code, in alternating passes, with a pre-touched heap on a loaded host. A figure is the median
ratio of thread CPU time, after over before, and each pair is from two JVMs. The answers were equal in every pass.

| Change | k = 10 | In batches | k = 100 | k = 1,000 in batches | Kept |
|---|---|---|---|---|---|
| A row's bit counts computed with SIMD, and its codes read in pairs | 0.98, 0.95 | 0.95, 0.95 | 0.97, 0.93 | 0.88, 0.90 | yes |
| One read buffer per thread: 110 instead of 278 KB allocated per k = 10 query | 0.93, 0.93 | 0.99, 0.99 | 0.97, 0.98 | 1.00, 0.98 | yes |
| A cell's codes gathered in a register instead of an array | 1.02, 1.00 | 0.99, 0.99 | 1.01, 1.01 | 0.96, 0.98 | no |
| A leaf's remaining blocks filtered again when the limit falls by a fifth | 1.00, 0.98 | 0.99, 0.95 | 1.01, 0.98 | 1.07, 0.99 | no |
| All four | 0.83, 0.88 | 0.91, 0.92 | 0.90, 0.86 | 0.86, 0.85 | |

In shorter runs before these, the four gave 0.96 to 0.98, 0.98, 0.88 and 0.99 to 1.03 for k = 10. I had expected a store-forwarding stall in the
cell bound, and a gain from filtering again, since 610 of the 1,150 cells are in the first leaf, which has no limit. Neither gave a repeatable gain.
The two kept changes together gave 0.89, 0.93 and 0.94 for k = 10 with vectors of 512, 256 and 128 bits, and 0.88 to 0.89 for k = 100.

`02361f2` and `b2ba498`, without and with the two changes, then alternated six times under `benchmarks/run-search` on a machine that ran
nothing else. Three answers per workload and run equalled a full scan. Median and range, in ms per query:

| Workload | Before | After |
|---|---|---|
| Real, k = 10 | 0.57 (0.49-0.74) | 0.49 (0.44-0.51) |
| In batches | 0.56 (0.47-0.67) | 0.47 (0.45-0.52) |
| Real, k = 100 | 1.31 (1.14-1.34) | 1.07 (1.02-1.11) |
| In batches | 1.21 (1.12-1.35) | 1.14 (1.09-1.22) |
| Real, k = 1,000 | 4.39 (3.97-5.17) | 3.83 (3.56-4.14) |
| In batches | 4.23 (4.18-5.10) | 4.04 (3.58-4.31) |
| `manifold`, k = 10 | 2.05 (1.95-2.33) | 2.20 (1.96-2.59) |
| `manifold`, k = 100 | 3.87 (3.71-4.85) | 3.78 (3.45-4.05) |
| `uniform`, k = 10 | 13.13 (11.89-14.00) | 12.41 (11.81-13.41) |

The ranges are disjoint only for single k = 100 queries on the real rows. `manifold` and `uniform` show no difference beyond the noise. The
4.85 ms of the first `manifold` run is as slow as the apparent slowdown above, and the same commit then gave 3.71.

**Q2 stays missed.** Five times Faiss' speed is 0.15 to 0.22 ms, and the reads and the unpacking alone take about that long (calculated). On `uniform`,
68% of a single query's JFR samples are in the scan of 64 MB of codes, so nothing was tried there.

## Untried

- A radius for each row's quantization error, or 5-bit codes, for fewer reads; both enlarge the shards.
- Leaf boxes in flat arrays. Reaching the nodes is a third of a box query's profile.
- Rows ordered by position within a leaf, so that candidates share blocks and pages.
- Mapping the shard files, which would spare the copy of the pages between candidates.
