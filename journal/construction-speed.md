# Construction speed and shard size

Figures are measured unless labelled. The machine is a 32-vCPU AMD EPYC (family 26) VM with AVX-512 and Temurin 25.
**It was shared and overloaded,** with a load average of 20 to 310. Runs were pinned, but the same run varied by 2x, and
sometimes more, so only large differences mean anything. The VM has no hardware counters; profiles are `perf record -e cpu-clock`.
Rows have 64 dimensions. No change before the [second pass](#second-pass) altered a tree digest; that section has the current figures.

## Problem

`local build --threads 1` should construct at three times the rate of Faiss' adaptive k-means tree. In a new JVM it reached
0.8 to 1.1 times. **The first pass brought its medians to 1.0 to 2.1 times.**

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
`PackedLeafReader` has the layout. The encoder checks that each offset fits and otherwise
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

## Second pass

The same machine, at a load average of 10 to 78. Its speed moved by 2x within minutes, for Faiss too, so small effects were
measured with both versions on one core at once, in thread CPU time. *Before* is `a5a5a6c` and *after* is `a8fed98`.

### Result

**The target is still missed:** the median ratios are 1.4 to 2.1 in a new JVM and 2.1 to 2.7 in a warm one.
[earlier-performance.md](earlier-performance.md#construction) has those runs. An earlier series, at a load average of 46 to 78 and
with the second build of a JVM as the warm one:

| Input | `construction_seconds` | Warm | Faiss | Median ratio | Warm ratio |
|---|---|---|---|---|---|
| `skewed`, 2M | 2.30, 2.78, 3.40 | 2.72, 2.37, 2.30 | 4.76, 5.67, 4.81 | 2.04 | 2.09 |
| `manifold`, 2M | 2.48, 2.86, 3.20 | 2.34, 2.15, 2.20 | 4.80, 5.39, 5.73 | 1.88 | 2.50 |
| `skewed`, 8M | 10.60, 10.79, 10.05 | 9.09, 7.73, 6.43 | 23.92, 20.41, 15.14 | 1.89 | 2.63 |
| `manifold`, 8M | 9.63, 11.68, 10.26 | 9.10, 8.52, 6.63 | 20.38, 21.30, 16.09 | 1.82 | 2.43 |

In a second build of 2M rows C2 still took 35% of the core, so the benchmark now takes the third.

| Alternating on one core | Before | After |
|---|---|---|
| `skewed`, 8M, `construction_seconds` | 7.75, 9.88, 10.92 | 7.47, 8.01, 8.01 |
| `skewed`, 8M, `total_seconds` | 22.7, 28.5, 28.0 | 23.6, 24.7, 25.2 |
| `skewed`, 2M, `construction_seconds` | 3.41, 2.72, 3.61 | 2.66, 2.30, 2.33 |
| `skewed`, 2M, `total_seconds` | 12.4, 10.5, 13.2 | 11.8, 10.0, 11.0 |
| `manifold`, 2M, `construction_seconds` | 3.35, 2.53, 2.34 | 2.63, 2.78, 2.08 |
| `manifold`, 2M, `total_seconds` | 13.2, 9.4, 9.3 | 11.8, 11.3, 10.3 |

A worker's job is subtrees of 250,000 rows with unsorted ids. Thread CPU ns per row with G1, in the fourth pass over 2M rows of
each of three alternating JVMs:

| | Before | After |
|---|---|---|
| `skewed`, `SubtreeBuilder` | 501, 678, 497 | 692, 434, 447 |
| `skewed`, `ShardWriter` | 521, 642, 645 | 550, 350, 468 |
| `manifold`, `SubtreeBuilder` | 492, 548, 666 | 369, 380, 361 |
| `manifold`, `ShardWriter` | 652, 655, 848 | 408, 413, 408 |

By the medians that is 1.2 and 0.85 microseconds per row, or about 1.7 s less for a worker's 5M rows (extrapolated). Compiled code
thus explains only about 6 of the 15 s that these steps took on a worker.

### Where the time goes

Of the 47 s of one `local build` of 8M rows on memory that the VM had not touched, 16 s were the kernel zeroing new pages, 5.6 s
the two compilers, 2.7 s waiting for rows, 2.4 s scalar row packing and 1.3 s distances. In a later build of 2M rows the
compilers took 6.2 of 14 s, and the Vector API's own methods were 46% of their time.

| ns per row | Best | Median under load |
|---|---|---|
| 128 fused multiply-adds on 512 bits, the floor of an assignment to 32 centres | 22 | 24 |
| The distance kernel on cached rows | 25 to 44 | 28 to 47 |
| Reading a row from memory, sequentially | 11 to 26 | 39 to 46 |
| The same in runs of 8 KB | 16 to 30 | 41 to 64 |
| Gathering rows of 1 group in 32, with prefetch | 76 to 121 | |
| Scattering them | 42 to 53 | |

I expected arithmetic to matter and planned a filter in front of the assignment. It is a sixth of construction. A row of 8M
`skewed` crosses the memory bus about five times, and those reads do not overlap with arithmetic: Java has no prefetch
instruction, and a load that misses stalls the core. The floor of this design under load is about 5 x 45 + 4.5 x 24 = 330 ns
(calculated). Warm builds took 620 to 950 ns at 8M rows, and a third of Faiss' time was 610 to 780 ns.

### What each change gained

| Change | Effect, ns per row unless stated |
|---|---|
| Assign and regroup in one pass, through an 8 KB page per child, and keep a row order instead of sorting rows | `SubtreeBuilder` 754 to 860 became 621 to 727, both on one core at once. Leaf hashes changed in the same step: they cover a checksum of the rows, not 16 bytes per row. |
| Box and checksum of a leaf from its pages, while they are cached | 18 to 91 less in 8 of 10 pairs, and 14 and 62 more in two |
| Integer comparisons in the box kernel | 24 to about 9 (separate profiles) |
| Encode a leaf in one pass over a cached copy; inner balls around the splitter's weighted centres | mean 71 to 6; subtracting the projection's origin 80 to 6; distances to balls 44 to about 10 (separate profiles) |
| SIMD cell bounds and offsets, joined in pairs by a scalar loop; the format is unchanged | packing 300 to about 100 (separate profiles) |
| Prefetch a splitter's centres | with 705 open nodes 208 to 268 became 184 to 236 |
| Load a batch's ids before its rows | not measured alone; the misses were 45 in a profile |
| Warm up the encoding kernels before a local build of 100,000 rows or more | `total_seconds` lower in 5 of 6 pairs at 2M rows, by 0.2 to 2.3 s, and 3 s higher in one. Their compilation no longer competes with construction: 0 to 0.6 s less in 5 of 6 pairs, which is moved, not saved. |
| A young generation of 96 MB instead of 24 MB on one core | `construction_seconds` 2.61, 2.67, 2.92 became 2.21, 2.18, 2.76 |
| Workers build small random trees at start-up | not measured on a cluster; a JVM's first 2M rows take 110 to 305 more without it, in five of six JVMs |

`local build` still does not warm up its construction code, because that would only move time out of the reported figure.

### Packing the shuffle

`RowPacker` keeps 28 bits of a value, since nearly all exponents lie in a window of 16, and codes ids as differences. A row takes
226 bytes instead of 264 on `skewed` and `manifold`, and 227 on real descriptors. The 38 bytes are worth 340 ns of network time.

| Version | Pack | Unpack |
|---|---|---|
| Scalar, groups of eight values | 113 to 122 | 81 to 89 |
| Loops over planes, meant for C2's auto-vectorizer | 135 to 156 | 53 to 65 |
| **Vector API** | 25 to 47 | 13 to 33 |

Not built: three exponent bits with escapes would save 7 more bytes (calculated) and need variable-length data.

### One more refinement round

Mean squared distance to the leaf mean. Faiss' tree has 0.08909 on the real descriptors, so the limit is 0.09176.

| Refinement | Real, mean of 32 seeds | Real, worst seed | `manifold`, 1M | `skewed`, 1M |
|---|---|---|---|---|
| 3 rounds | 0.09086 | 0.09184 | 0.3792 | 2.175 |
| **4 rounds** | 0.09055 | 0.09167 | 0.3775 | 2.119 |
| 5 rounds | 0.09036 | 0.09183 | 0.3758 | |
| 3 rounds, the last of 128 rows per neuron | 0.09066 | 0.09174 | 0.3785 | |
| 4 rounds, the last of 128 | 0.09037 | 0.09139 | 0.3765 | |
| 5 rounds of 32 rows, the last of 128 | 0.09054, with 5% more leaves | 0.09154 | 0.3782 | 2.030 |

Four rounds keep every seed within the limit, and gain more than a doubled last round, which costs as much.
Only nodes of at most 524,288 rows take the fourth, so large builds get no further barrier.

### What failed

| Attempt | Result |
|---|---|
| Dot-product form, and 8 rows by 2 vectors | 21 to 27 ns against 23 to 39. Not worth another assignment function, and the router relies on this one's error bound. |
| No prefetch, or loads of the next rows between kernel calls | On runs of 8 KB, 124 to 186 ns against 82 to 119 with the blocking prefetch |
| Reading a node of up to 16,384 rows sequentially before training | No gain |
| Pages of 4 or 16 KB; input blocks of 32 MB; subtrees a quarter of the size; huge pages | No gain above the noise |
| 64 to 256 rows per open node in a cluster's assignment pass | 15% to 25% less with 705 open nodes, for blocks of 11 to 46 MB; not taken |
| Kernel compile thresholds scaled by 0.005 to 0.1, blocking compilation, the Vector API excluded from C2 | The warm-up halves, but 5 of 11 combinations left code that stayed 2 to over 10 times slower |
| A helper method that returns a vector | The launcher forbids inlining it, and the box kernel took 4.4 s instead of 0.2 s |
| The centre of the box as the ball centre of a split by id | Duplicates got a projection, and a kNN query read more than its test allows; the mean of a sample works |

### Shard bytes

Unchanged. Calculated gains for a worker with 5M rows, at 0.09 s per byte: records without padding 0.45 s, and ids as
differences about 0.1 s; both need an index of records. Projected codes cost 0.8 s to send, and about 1 s to recompute on two
replicas.

## Third pass: the whole command

`local build` should take half the time of 0.1.0 on one core. **It takes 0.72 to 0.88 of it;**
[earlier-performance.md](earlier-performance.md#construction) has the runs. The load average was 12 to 60.

At 2M rows the two compilers took 4.8 of 12.3 s, and start-up and warm-up 3 s more, so the faster
[writers](shard-speed.md) alone gained nothing. At 8M rows, a third of the time is construction and a fifth the kernel. The
command also writes 1.5 times the bytes of 0.1.0 on `manifold` (calculated).

| Change | Effect |
|---|---|
| Kernels compile after 3% of the usual calls, and their callers wait | 2M rows: 12.5 to 10.1 s. The earlier attempts lacked `ProfileMaturityPercentage=1`; with it, no run left a slow kernel. |
| Then 0.5% for kernels, four times the thresholds for other code, `InlineSmallCode=500`, and the next change | 10.3, 9.9 s became 7.9, 8.5, 8.4 s, in separate series |
| Only the named command is registered | `local build -h` on one core: 1.77 to 1.26 s in three pairs |
| Writes and fsyncs on other threads | 5M rows, with other builds on the disk: 1.6, 2.5, 3.7 s of waiting became 0.4, 1.1, 0.2 s |
| Each input block is reordered by subtree | 5M rows, both on one core at once: 11.2 to 10.6 s of user time |
| One reused block per thread for all subtrees of a shard | 0.1 s less system time, within the noise; kept because it is less code |

On six cores, 8M `skewed` rows took 10.4, 9.4, 9.8 s against 12.9, 11.6, 13.0 s at `89945c8`.

| Failed attempt | Result |
|---|---|
| No warm-up, with early compilation | No faster in total, and 1 s more in `construction_seconds` |
| An ahead-of-time cache | 10.2 against 10.4 s. With an incubator module, the JVM does not archive the module graph. |
| C2 only for this project's classes, or not for the Vector API | At most 0.7 s with the final options, for a directives file in the distribution |
| 100 times the thresholds for the Vector API's own methods | 13.4 against about 10 s |
| Huge pages, again | System time 4.1 and 7.5 s instead of about 2.3 s at 5M rows |

## Not tried

- Encoding a leaf directly after its parent's partitioning, which would save one read from memory of about five.
- Partitioning a local subtree straight from the input blocks, which would save another.
- Joining the packed pairs with SIMD prefix sums; the scalar loop takes 55 to 65 ns per row.
- Fewer centres per instruction for nodes with up to four children, which use a quarter of the lanes.
