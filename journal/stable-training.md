# Stable training

## Problem

A night appends 0.5% of the rows, and yesterday's row files hold the rest, clustered. They are useful only if tonight's upper tree
resembles yesterday's. [Batched training](training-scheme.md) is chaotic: it inserts neurons toward single rows, and its batches depend on the
row count. In a simulation of 400 workers, only 41% of `manifold` rows kept their worker. The tree must not depend on an earlier version, so
the training itself had to become a smooth function of the rows.

It also needed the exact row count of a node, and thus one pass over all rows per level: 13 s at 2 billion rows on 400 workers.

## Design

- **One sample.** A hash of seed and id gives each row a rank, and one row in 256 is sampled. Workers read those rows by id.
- **A node is stable** if it has 512 sampled rows and its gas separates them. That is decided from the sample alone, so `SubtreeBuilder` and a
  trainer agree without a row count. The test precedes that of the leaf size for the same reason.
- **A node trains on its lowest ranks,** at most 2^24 values (262,144 rows at dimension 64, 8,192 at 2,048), in every round.
- **The gas grows from one neuron.** A hashed hyperplane with integer weights cuts the parent's cell, and the means of the halves replace
  the parent. Parents are chosen by error times keyed Gumbel noise. Edges, ageing and removal are those of batched training.
- **Children are ordered by their lineage** of cuts, so that a child index survives a change in the order of insertions.
- **Waves.** A task gets a node's rows below a rank limit, and trains the node and its descendants as far as those rows determine them. The
  root's task gets only what the root needs, and each child's task its whole part if that fits. A dominant cluster takes another wave.
- **Overshoot.** A node is split if its size may exceed the subtree limit by four standard deviations, so one pass counts all levels.
- **Batched nodes above the limit** (duplicates, long rows, small heaps) take a pass to count and one to sample per level.

## Rows that stay

All figures are measured with the real trainer on the sample of a modelled input, on held-out rows, with a greedy placement of up to 1.05 times an
even share. Each night appends 0.5%; a figure is the mean of ten nights and 1 to 8 seeds, with the worst night in parentheses. A row keeps its
subtree if it is in the largest intersection of its new subtree with an old one. *Real* is 2.47M fingerprint descriptors, each standing for 256 rows.

```sh
java --add-modules=jdk.incubator.vector -cp 'benchmarks/target/lib/*' \
  org.gngtree.benchmarks.construction.StabilityBenchmark manifold 2e9 400 500000 1 10 0.005
```

| Rows, workers, subtree limit | Same worker, %: `manifold` | `skewed` | Real | Same subtree, %: `manifold` | `skewed` | Real |
|---|--:|--:|--:|--:|--:|--:|
| 16M, 8, 250,000 | 96.5 (86) | 97.8 (96) | 96.0 (89) | 65 | 86 | 65 |
| 200M, 40, 500,000 | 96.5 (96) | 97.2 (95) | 93.4 (69) | 91 | 82 | 82 |
| 2B, 400, 500,000 | 94.6 (93) | 94.4 (93) | | 78 | 80 | |
| 480M, 400, 160,000 | | | 83.9 (61) | | | 51 |

Real rows have bad nights, presumably because the file is ordered by image, so a night's rows are no uniform sample. Far fewer rows keep their subtree than their
worker, because the last level trains on a few thousand rows and its changes move rows between siblings.

No threshold of the rules causes a jump. `manifold`, with row counts at which the ten nights cross one:

| Threshold | Rows, workers | Same worker, % | Same subtree, % |
|---|---|--:|--:|
| The root's children gain neurons, one per 32 sampled rows | 6M, 3 | 97.0 (90) | 58 |
| They reach the subtree limit | 15.6M, 3 | 98.4 (95) | 74 |
| The root reaches its largest sample | 65.5M, 13 | 97.9 (97) | 86 |
| The third level becomes stable | 140M, 28 | 97.1 (97) | 67 |

At 200M rows, a night of 0.05% keeps 97.8% on their worker, and one of 5% keeps 93.1%. The night on which the root itself becomes stable, at about 131,000 rows, is like a new seed.

### Each parameter by itself

Same worker, %, at 200M rows and 40 workers. The starting point had 131,072 rows per node and two over-relaxed refinement rounds before the last.

| Change | `manifold` | `skewed` | Real | Decision |
|---|--:|--:|--:|---|
| None | 93.3 | 94.2 | 89.6 | |
| 32,768 rows per node | 87.2 | 91.9 | 86.2 | |
| 262,144 rows per node | 94.9 | 95.7 | 90.2 | **Taken;** twice that would not fit a task of 128 MiB |
| One refinement round | 94.6 | 95.5 | 90.9 | |
| No refinement round | 95.9 | 96.5 | 92.8 | **Taken** |
| At least 32 sampled rows per neuron | 93.3 | 94.2 | 89.6 | **Taken** for its quality |

I had hoped that 32,768 rows would do, because their sums fit 32 bits. A smaller sample gets noisier with each appended row, and the root's noise
reaches every row. I also took refinement for harmless, but each round amplifies a perturbation. Omitting it costs 0.3% of leaf error below, and
4% of one node's error on a mixture of 200 Gaussians.

## Quality

Mean squared distance to the leaf mean, relative to batched training; 3 to 40 seeds. Single seeds on `skewed` differ by about 5%.

| Variant | Real, 160K | 2.4M | `manifold`, 160K | 6M | `skewed`, 160K | 6M |
|---|--:|--:|--:|--:|--:|--:|
| Stable from 512 sampled rows, always 32 neurons | 1.007 | 1.002 | 1.012 | 1.010 | 1.022 | 0.966 |
| Stable from 1,024 | 1 | 1.001 | 1 | 0.999 | 1 | 0.963 |
| From 512, with 32 rows per neuron | 1.001 | 1.001 | 1.008 | 1.007 | 1.020 | 0.961 |
| From 512, with 64 rows per neuron | 1.002 | 1.001 | 1.013 | 1.010 | 1.014 | 0.998 |
| **From 512, 32 rows per neuron, no refinement** | 1.002 | 1.004 | 1.010 | 1.010 | 1.017 | 1.006 |

A threshold of 1,024 costs no quality, but means 262,000 rows. Common subtree limits are below that, and each batched node above the limit costs two passes.

Against Faiss' k-means tree, the worst of three seeds; the targets are 1.03 and 1.25. At 140K and 4.6M rows, the root or its children have just become stable.

| | Real, 2.47M | `manifold`, 140K | 2M | 4.6M | `skewed`, 140K | 2M | 4.6M |
|---|--:|--:|--:|--:|--:|--:|--:|
| Leaf error | 1.015 | 1.016 | 1.013 | 1.018 | 0.956 | 0.992 | 1.007 |
| Rows scanned | 1.014 | 1.000 | 1.015 | 1.026 | 0.943 | 1.055 | 1.052 |

## Time

Measured on an otherwise idle 32-core machine without queries: `46dae5b2` against `b001c72e`, alternating, the second build of each of three runs.

| | Before | After |
|---|---|---|
| 16M `manifold` rows, 8 workers: `scan` and `train`, s | 4.36, 4.24, 3.92 | 1.29, 1.12, 1.02 |
| The whole build, s | 13.0, 12.3, 11.1 | 10.0, 7.0, 7.5 |
| Training bytes per row | 4.6 | 1.1 |
| 5M rows on one one-core worker: `scan`, s | 1.7, 1.5, 1.6 | 0.6, 0.6, 0.7 |

What remained was mostly one direct read per sampled row, and a disk with 3,000 operations per second would take 6.5 s for 5M rows. Workers therefore
keep their samples, 1 MB per million rows, in memory for the next build. Sampling runs of consecutive ids would need fewer reads, but such rows are correlated.

Training takes about 1 microsecond per sampled row and level: 0.28 s for the largest sample. **Extrapolated** to 2 billion rows on 400 one-core
workers: 0.6 s to read the sample once, 0.5 s to pull and 0.3 s to train the root, 0.5 s and 0.5 s for each child with its children, and the
broadcast of 8 MB of centres. That is about 3 s, and was not measured.

## Processor time after training

One thread, 64 dimensions, on a loaded machine; differences under 10% are noise. No attempt changed a tree.

| Attempt | Nanoseconds per row | Decision |
|---|---|---|
| Descending two to three levels and counting, in blocks of 1,024: clustered and random rows | 94 to 96, and 102 to 104 | 70% is the distance kernel, and 25% ordering and minima, so a fused descent could gain little |
| Sorting a leaf's ids with `Arrays.sort` on packed keys instead of four radix passes | `SubtreeBuilder` at 61,000 rows: 234 and 249 to 205 and 226; at 16,000: 173 and 188 to 168 and 178 | **Taken** |
| No software prefetch for consecutive rows | 235 to 271 | No gain, although prefetching shows as 16% of the profile: the wait moves into the kernel |

`SubtreeBuilder` thus stays at about twice its roofline of 95 ns. A quarter is distances, and 30% is waiting for rows and copying them.

## Local builds

`UpperTreeDriver` runs the same trainer for local builds, cluster builds and repairs. A local build still counts and spills in separate passes.
Sorting runs in the counting pass, as a worker does, needs an index of each run's subtrees: by calculation 4 GB for a billion rows in a heap of 2 GB.

## Removed

Commit `46dae5b2` is the last that has the plans `exchange_statistics` and `gather_sample` of [root-contention.md](root-contention.md), and
the per-partition caches of tree node ids and retained rows. Without those, a batched level takes two passes instead of one; that affects datasets
whose subtree limit is below about 160,000 rows, such as those of more than 200 dimensions. Exchanging statistics was still needed where a batched sample exceeds a task. Such
a node now pulls its sample once per round and accumulates it in pieces.
