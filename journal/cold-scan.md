# Scanning a cold index

With 200M `manifold` rows on 40 one-core workers, search threads took 20 to 28% of a slow worker's core under the standard load. A kNN
query selects half of the shards, so every worker scans about 900,000 rows for it, from main memory, to find eight hits.

## How it was measured

A throwaway driver built the whole tree of 200M rows, with a cluster's 625,000 rows per shard, and kept the index files of a few workers,
to which shards were dealt in turn. It replayed their calls for 300 probes (100 boxes), a tenth of them distant, each with the bound of its
real seed shard. One worker had row and cell files; for the others, the generator supplied the candidates' rows. Smaller indexes hide most of these effects.

Times are measured thread processor times on a shared, loaded AMD EPYC VM with AVX-512. Unless marked, the variants took turns in one JVM and
gave equal answers. Compare only within a row; differences below 15% are noise.

| ms per query and worker | `89945c8` | `e6d7283` |
|---|---|---|
| `manifold`, second round of k = 100, three runs | 2.07, 4.18, 3.01 | 1.04 (at `5f18bcd`), 1.28, 1.56 |
| With `-XX:UseAVX=2`; with `-XX:MaxVectorSize=16` | 5.47; 5.87 | 2.04; 2.83 |
| Seed search, per call | 1.79 | 1.38 (at `5f18bcd`) |
| Cube, two runs | 6.53, 5.88 | 3.80, 3.69 |
| Partial box | 5.55, 5.27 | 3.98, 3.61 |
| `skewed`, second round | 0.168 | 0.123 |
| Seed search with AVX2, per call | 3.68 | 3.41 |
| Cube | 0.52, 0.53 | 0.44, 0.42 |
| Partial box | 0.73, 0.72 | 0.55, 0.53 |

Local indexes of 2M rows gain little, and **Q5 is still missed for cubes** on them. One run, in ms per query:

| | 0.1.0 | `89945c8` | `e6d7283` |
|---|--:|--:|--:|
| `manifold`: k = 100; radius; cube | 5.6; 4.7; 14.2 | 6.5; 5.2; 8.1 | 5.3; 3.8; 8.0 |
| `skewed` | 1.14; 0.89; 1.35 | 1.15; 0.75; 1.51 | 1.12; 0.69; 1.34 |

## The floor

On that machine a cache line cost 20 to 28 ns in random runs of up to 1 KiB, 13 ns in runs of 4 KiB, 8.5 in runs of 16 KiB and 3.3 in runs of
256 KiB. **Only fewer bytes in long runs help.** A call now streams 4.5 MB in runs of about 48 KB, which takes 41% of its time. Block boxes
take 8%, planes about 12%, and nothing else more than 3%.

## What was kept

| Change | Gain by itself, on `manifold` |
|---|---|
| Combined planes for the children of a subtree, continuing the router's half-space; a block mask instead of one row range per segment | 938,000 to 568,000 rows; 1.57 to 1.24 ms |
| Stage 0 in two planes of nibbles, of which the coarse one is scanned first. Only 0.4% of the blocks pass stage 0, so its precision was wasted | 1.52 to 1.24 ms |
| One array per stage instead of one per tile, and buffers that last for a whole search | Not timed alone; with the planes, 2.26 to 1.52 ms. Fetching a tile's array had been 7% of the profile |
| A ball tests hyperboxes only while they exclude nodes | Not timed alone; the walk over the nodes had been 15% of the profile |
| The hyperboxes of a segment's leaves as byte columns, for 0.2 bytes per row. Their cache misses had been so dear that most were skipped | Cube: 1,546,000 to 655,000 rows; 6.7 to 3.8 ms |

Neither new filter needs a rounding margin. A coarse table entry is the minimum of the entries that it replaces, and the cells of leaves and
queries come from one monotonic function. The planes keep the margins of [search-speed.md](search-speed.md).

## What failed

| Attempt | Result |
|---|---|
| Each block reads its own most distant axes first, four per round | 68% of the blocks ended after four columns, and a block read 5.6 of 16 on average, but 1.79 ms against 1.52 for reading all. I had expected 3x. A column-major copy, and touching the lines first, did not beat the plain scan either (separate JVMs) |
| Planes down to the leaves | 372,000 rows instead of 568,000, but 1.73 ms against 1.24 |
| 12 or 40 projection steps instead of 4 | 0.3% fewer rows. The cells are unbounded in most of the 64 dimensions |
| Touching each page of a segment first; skipping block boxes while they exclude little | 1.49 and 1.45 ms against 1.48. A first run without a control had suggested 15% |
| Ordering a box's axes greedily by the hyperboxes of the remaining leaves, instead of the group's histogram | Cube: 3.9 ms against 3.7, and 33 row reads instead of 24 |
| A copy of each leaf's ids and row range beside its byte columns | 32 bytes per leaf, so two versions with leaves of 32 rows no longer fitted in `SmallHeapTest` |
| A warm-up with one index write instead of three, and the rare kernels first | 8.4 and 7.7 s against 8.8 and 7.9 (separate JVMs), with two kernels left uncompiled |

After the warm-up, no search kernel was deoptimized on real codes, and on one core the first pass over the probes took at most 1.7 times the
fourth. Interpreted search code therefore does not explain the overload after a restart.

## A tighter first bound, not built

On `manifold` the seed shard holds 34 of the 100 neighbours at the median, and 14 to 62 from the 10th to the 90th percentile. Its bound is 1.18 times
the final squared distance. The 200th neighbour's distance, which is about the best that a safe prediction could reach, saved 21% of the second round. But the
seed's 50th distance would already fail for a quarter of the probes, each of which then repeats that round.

Nor would it save calls: the exact bound still selects 123 of 320 shards, against 155, although only 13 hold a hit. The router takes 0.2 ms.

A cube still makes 910 reads of 6 KB from the cell file, whose copying is a third of its time.
