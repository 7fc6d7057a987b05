# Construction speed and shard size

Figures are measured unless labelled. The machine is a 32-vCPU AMD EPYC (family 26) VM with AVX-512 and Temurin 25.
**It was shared and overloaded,** with a load average of 20 to 310. Runs were pinned, but the same run varied by 2x, and
sometimes more, so only large differences mean anything. The VM has no hardware counters; profiles are `perf record -e cpu-clock`.
Rows have 64 dimensions. No change below altered a tree digest.

## Problem

`local build --threads 1` should construct at three times the rate of Faiss' adaptive k-means tree. In a new JVM it reached
0.8 to 1.1 times. **Its medians are now 1.0 to 2.1 times, so the target is still missed.**

```sh
benchmarks/compare-construction /path/to/benchmark_peers.py /path/to/python --core 24
```

| Input | `construction_seconds` | Faiss, seconds | Median rate ratio | `total_seconds` | Leaf count ratio | Distance ratio |
|---|---|---|---|---|---|---|
| `skewed`, 2M | 2.43, 2.25, 2.00 | 2.53, 2.41, 3.75 | 1.07 | 9.8, 8.3, 8.2 | 0.995 | 0.986 |
| `manifold`, 2M | 2.41, 2.56, 2.31 | 2.46, 2.31, 2.77 | 1.02 | 10.2, 10.1, 9.4 | 1.007 | 1.014 |
| `skewed`, 8M | 7.88, 8.61, 6.91 | 18.97, 11.99, 14.61 | 2.11 | 23.8, 28.0, 21.0 | 0.962 | 1.001 |
| `manifold`, 8M | 7.50, 9.73, 7.85 | 24.05, 11.81, 10.72 | 1.37 | 24.0, 30.5, 25.5 | 1.000 | 1.013 |

A second series, at a load average of 20 to 27 instead of 25 to 150, gave the same quality ratios:

| Input | `construction_seconds` | Faiss, seconds | Median rate ratio | `total_seconds` |
|---|---|---|---|---|
| `skewed`, 2M | 1.85, 2.05, 2.52 | 2.27, 2.93, 2.42 | 1.23 | 7.1, 8.0, 9.3 |
| `manifold`, 2M | 2.62, 2.70, 2.01 | 3.51, 3.50, 2.82 | 1.34 | 10.1, 10.8, 8.5 |
| `skewed`, 8M | 7.39, 6.84, 4.97 | 10.13, 10.72, 10.94 | 1.57 | 22.2, 21.1, 15.4 |
| `manifold`, 8M | 7.58, 7.88, 7.22 | 12.56, 8.28, 9.31 | 1.29 | 24.5, 24.3, 21.9 |

| `skewed`, alternating on one core | Before | After |
|---|---|---|
| 2M, `construction_seconds` | 3.69, 4.65, 7.38 | 2.81, 2.70, 3.59 |
| 2M, `total_seconds` | 9.9, 12.6, 18.1 | 10.2, 10.2, 14.8 |
| 2M, second series, `construction_seconds` | 3.78, 3.72, 4.01 | 1.98, 2.11, 2.60 |
| 2M, second series, `total_seconds` | 11.1, 11.1, 11.1 | 8.2, 7.8, 10.0 |
| 8M, `construction_seconds` | 12.3, 26.8, 8.2 | 7.1, 9.4, 8.9 |
| 8M, `total_seconds` | 26.4, 48.3, 18.7 | 21.9, 27.6, 26.2 |

The total gained less, because writing now also packs rows and trains a projection for the query filter.

## Roofline

Nanoseconds per row. A row of 8M `skewed` is assigned about four times, and training adds about half an assignment.

| Work | Floor | Profile before | Profile after |
|---|---|---|---|
| Distances: 128 subtractions and 128 fused multiply-adds per assignment, two of each per cycle | 75 (calculated) | 183 | 145 |
| Waiting for rows in assignment: 25 to 30 per pass in the test below | 80 | about 100 | 87 |
| Copying rows to their subtree and sorting leaves | 70 | 380 | 245 |
| Partitioning | 30 | 50 | 49 |
| Minimum keys, statistics, labels, boxes and hashes | about 60 (estimated) | about 190 | about 120 |
| Garbage collection, whole build | 0 | 150 | 42 |

The floor is about 315 ns, and Faiss took 1,050 to 1,900 in most runs. A ratio of three therefore leaves 35 to 320 ns per row
for everything else, which is 0.07 to 0.65 s at 2M rows. The JIT compilers alone took 5.3 of the 13.4 CPU seconds of the whole
2M build, and from the compilation log about 1 s of that fell in construction. On one core, that alone exceeds the
margin at 2M rows. At 8M rows the gap is mostly the compiled code, which takes about twice its floor.

Compiling all construction code during the kernel warm-up would raise the reported ratio without saving a user any time, so it
was not done. The warm-up, about 1 s, is outside `construction_seconds` as before.

## What each change gained

### Prefetching

Java has no prefetch instruction, so a loop reads one value per cache line of a batch of rows before the batch is used. Time to
copy each row of a 1 GB array, in ns:

| Order of rows | No prefetch | 8 rows, line by line (before) | 128 rows, line by line | 32 rows, row by row | 128 rows, row by row |
|---|---|---|---|---|---|
| Sequential | 26 | 49 | 33 | 28 | 23 |
| 32 groups within 8 MB | 54 | 54 | 61 | 34 | 30 |
| 1,024 groups over 1 GB | 117 | 131 | 92 | 75 | 63 |

The earlier prefetch gained nothing in this test. Batches are now 64 rows, row by row.

### The others

| Change | Effect |
|---|---|
| Gather each subtree with prefetch into one reused block per thread, and write it at once | copying 380 to 245 ns |
| Four rows by two vectors in the distance kernel, and a constant stride | 183 to 145 ns |
| Serial collector with direct allocation in the old generation, on one core | 2M `manifold`: system time 2.3-2.6 s to 0.9-1.0 s; construction 2.8, 3.7, 3.0, 1.9 s to 2.6, 2.0, 2.2, 2.1 s |
| Then `LoopOptsCount=5`, `FreqInlineSize=50`, and no inlining of kernels | construction 2.1, 1.8, 1.8, 1.6 s; user time 8.6-9.4 s to 6.9-7.4 s |
| One loop per method in `Level`, `RowGroups` and `BatchAccumulator` | the four compilations of `advanceLabels`, 217 ms, became several of about 10 ms or less |
| `ChunkFile` reuses its buffer and decodes whole blocks | 59 to 41 ns and 88 to 71 ns, of which `pread` is 20 to 30 |
| Blocks of 32 rows per open node in a cluster's assignment pass | with 1,024 open nodes, reading included: 322 to 111 ns and 713 to 290 ns |

`RowChecksum` takes 12 ns per cached row and `Shard.open` 18 ns per row, so neither was changed.

## Packed rows

A shard is sent twice, and a network byte costs a one-core worker 8 to 15 ns. The 4-bit codes are in the file anyway, and each
confines its value to a sixteenth of the leaf's box. Bytes for a row's 64 values, calculated on 40 neighbourhoods of 480 rows:

| Encoding | `skewed` | `manifold` | Real descriptors |
|---|---|---|---|
| Raw | 256 | 256 | 256 |
| Offset within the leaf's box | 215 | 246 | 225 |
| Offset within the cell, one width per axis | 200 | 245 | 216 |
| Offset within the cell, whole bytes per value | 200 | 214 | 217 |
| **Offset within the cell, records padded to the leaf's largest** | 173 | 198 | 196 |
| The same without padding, which needs an index of records | 168 | 188 | 183 |

Floats are dense near zero, so a width per axis fails wherever a box spans zero. A width per cell pays 32 bits only in that cell.
[docs/file-formats.md](../docs/file-formats.md#rows) has the layout. The encoder checks that each offset fits and otherwise
stores the leaf raw, so exactness does not rest on the analysis of rounding.

| 2M rows | Raw | Packed |
|---|---|---|
| `skewed` index, bytes per row | 304 | 220 |
| `manifold` index, bytes per row | 305 | 249 |
| `skewed`, k = 100, mean ms | 2.8, 3.8, 3.2 | 3.5, 2.9, 3.7 |
| `skewed`, k = 10 | 1.1, 2.2, 1.6 | 2.3, 1.6, 3.4 |
| `manifold`, k = 100 | 10.5, 4.8, 4.7 | 9.5, 6.0, 5.7 |
| `manifold`, k = 10 | 6.3, 2.3, 2.6 | 2.4, 3.2, 3.8 |

The answers were equal. The packed runs were slower in most pairs, but a profile of `manifold`, k = 10, puts checksums, decoding and
distances together at 0.3 ms per query.

Packing takes 260 to 280 ns per row, not the 70 that I estimated from its instruction count. For a worker's 5M rows of `skewed` it
costs 1.4 s and saves 0.84 GB of replication, or 7 to 13 s (extrapolated; not yet measured on a cluster). A local build pays the
time and gains only disk space.

## What failed

| Attempt | Result |
|---|---|
| Transparent huge pages | System time rose from about 2.5 s to 7-8 s at 2M rows. Once mapped, they cut the scattered copy from 63 to 47 ns. |
| G1 with 2 MB regions and a 32 MB young generation | With an 88 GB heap limit each collection visits every region: 24 s of collector time at 8M rows. |
| The serial collector on 16 cores | 9.7 and 9.3 s in total against 6.4 and 6.9 s with G1, so the launcher selects it on one core only. |
| Lower compile thresholds for the kernels | They were compiled without vector instructions, and construction took twice as long. |
| `-XX:-TieredCompilation` with C2 limited to this project's classes; no on-stack replacement | 17 to 26 s and 10 to 12 s in total, against 5 to 6 s. |
| Blocking compilation; excluding the Vector API's own methods from C2; `LoopUnrollLimit=0`; an ahead-of-time cache | No gain in construction above the noise. |
| Subtrees of at most 8,000 or 16,000 rows, so that they fit in the cache | No gain; the additional level of labels appears to cost what it saves. |
| Packing two axes per step | 233 ns instead of 278, in separate profiles, for twice the code. |

## Not tried

- SIMD packing and unpacking. It needs the codes row by row, and cells in float32.
- Partitioning the input in recycled pages, so that no pass reads rows out of order.
- Fewer centres per instruction for nodes with up to four children, which use a quarter of the lanes.
