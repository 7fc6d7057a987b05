# Training scheme

All figures are measured on a shared 32-core AMD EPYC virtual machine with AVX-512 and Temurin 25, unless labelled
otherwise. Quality figures are exact for their seeds. Timings are not: other jobs kept the load average between 2 and
250, and repeated runs differ by up to 2x.

Data, all of dimension 64: `real` is 80,000 KAZE descriptors of FVC2004 fingerprint images; `skewed` and `manifold` are
2M generated rows with seed 1. The leaf size is 1,024.

## Problem

Classic growing neural gas (GNG) changes its neurons after every row, so hundreds of workers would contend for the same
32 neurons, and the result would depend on the order of rows.

## The scheme

Neurons are frozen for a round. Every partition accumulates integer statistics, and one pure function updates the graph
from their sum. A node with 32 children takes eight rounds and samples about 8,400 rows, or 1/2,048 of its rows per round
if that is more, up to 12,288 per round.

| Rounds | Rows per neuron | Update |
|---|---|---|
| 1, seeding | 16 | 8 random rows become neurons |
| 4, growth to 12, 18, 27, 32 | 32 | age edges; move winners and neighbours; remove isolated and low-utility neurons; insert beside the highest errors |
| 2, refinement | 64 | move winners 1.5 times the way to their means |
| 1, final | 64 | move winners to their means |

A node of at most 524,288 rows now takes a third refinement round, which the figures below lack: see
[construction-speed.md](construction-speed.md#one-more-refinement-round).

A partition's statistics for one round take at most 15 KB during growth and 9 KB afterwards (calculated). An edge is a bit,
not a count: the update only asks whether any row used it.

## Against k-means and online GNG

Mean squared distance to the nearest of 32 centres, mean of five seeds. k-means runs 10 iterations on all rows. Online GNG
inserts at midpoints during the first half of its steps (winner step 0.05, neighbour step 0.0006, maximum age 200); it was
not tuned. Both are in the test class `ReferenceQuantizers`.

| Data | Batch GNG | k-means | Online GNG, same number of rows | Online GNG, ten times the rows |
|---|---|---|---|---|
| `real` | 0.1080 | 0.1059 | 0.1093 | 0.1088 |
| `skewed`, first 200,000 rows | 8.93 | 8.58 | 8.54 | 8.34 |
| `manifold`, first 200,000 rows | 0.589 | 0.577 | 0.601 | 0.599 |

```sh
mvn -pl core test -Dtest=QuantizationErrorTest -Dgngtree.test.fbin=/absolute/path/rows.fbin
# The result is in core/target/surefire-reports/*QuantizationErrorTest-output.txt.
```

Batch GNG is 2-4% behind k-means, which visits 95 to 240 times as many rows. It is 1-2% ahead of online GNG on the smooth
data and 4% behind on `skewed`.

## Tree quality

The reference is a Faiss 1.7.4 k-means tree with the same rule for the number of children (one per 512 rows, at most 32)
and 10 iterations; mean of three seeds. Ours is the mean of 32 seeds on `real` and 4 on the others. *Scanned* is the share
of rows in leaves that neither box nor ball excludes at the true 10-NN distance, over 200 probes.

| Data | Leaves, ours / Faiss | Mean squared distance to the leaf mean | Scanned |
|---|---|---|---|
| `real` | 173 / 171 | 0.0909 / 0.0893 = 1.018x | 82.7% / 82.2% |
| `skewed` | 4,409 / 4,349 | 1.416 / 1.502 = 0.94x | 7.3% / 6.9% |
| `manifold` | 4,422 / 4,412 | 0.3423 / 0.3376 = 1.014x | 84.5% / 83.1% |

The targets, 1.03x for the distance and 1.25x for scanned rows, are met.

### Each parameter by itself

Mean squared distance to the leaf mean, with one change from the starting point: insertion at 0.25, removal below 1/64 of
the largest error, three plain refinement rounds. Single seeds on `skewed` differ by about 5%, so only large effects show there.

| Change | `real` | `skewed` | `manifold` | Decision |
|---|---|---|---|---|
| None | 0.09124 | 1.523 | 0.3435 | |
| Removal below 1/16 | 0.09178 | 1.606 | 0.3473 | |
| Removal below 1/256 | 0.09093 | 1.510 | 0.3433 | **taken** |
| Practically no removal by utility | 0.09084 | 1.519 | 0.3433 | |
| Insertion at 0.1 | 0.09157 | 1.598 | 0.3444 | |
| Insertion at 0.5 | 0.09158 | 1.419 | 0.3440 | mean depth on `real` rises from 2.0 to 2.2 |
| Insertion at the row itself | 0.09224 | 1.385 | 0.3556 | mean depth on `real` 3.0 |
| No neighbour step | 0.09127 | 1.493 | 0.3436 | no effect; the step stays as part of GNG |
| Growth of 100% per round | 0.09161 | 1.563 | 0.3452 | two rounds fewer |
| Start with 2 neurons | 0.09125 | 1.542 | 0.3434 | three rounds more |
| Start with all neurons | 0.09081 | 1.566 | 0.3435 | three rounds fewer |
| 2 refinement rounds | 0.09188 | 1.564 | 0.3467 | |
| 5 refinement rounds | 0.09056 | 1.442 | 0.3400 | two more barriers per level |
| 128 rows per neuron in refinement | 0.09111 | 1.498 | 0.3424 | 73% more training rows |
| 16 / 64 rows per neuron in growth | 0.09155 / 0.09117 | 1.518 / 1.534 | 0.3442 / 0.3431 | |
| *After 1/256:* over-relaxation 1.5 | 0.09085 | 1.463 | 0.3424 | **taken**; 1.8 is no better |
| *After that:* insertion at 0.35 | 0.09086 | 1.416 | 0.3423 | **taken** |

Three guesses were wrong. Removal by utility does not improve these trees: with 32 rows per neuron the utility is too
noisy, and an eager threshold does harm. More rounds help more than larger batches. And growth pays only on clustered
data: on `real` and `manifold`, random seeds with refinement do as well.

## Construction speed

Nanoseconds of thread CPU time per row for `SubtreeBuilder` on a whole dataset, JIT-compiled: training, assignment, rows in
leaf order, boxes and hashes. Each line adds one change. Each figure is the best repetition in one of three JVMs.

| Version | `real` | `skewed` |
|---|---|---|
| First version: stable partition by following permutation cycles; scalar row hash | 525, 540, 884 | 877, 972, 989 |
| SIMD row hash | 535, 392, 417 | 960, 878, 1,024 |
| American flag partition; ids sorted in the leaves only | 500, 561, 449 | 772, 661, 681 |
| Read the cache lines of eight rows before their distance loop | 341, 544, 449 | 587, 450, 496 |
| Independent SIMD swaps instead of chains of displaced rows | 301, 315, 309 | 414, 406, 400 |

Memory latency, not arithmetic, bounded the first version: the distance kernel alone takes 30 ns per row for 32 centres.
Blocks of 4 rows by 2 vectors took 27 ns and 6 by 2 took 21 ns, but the latter is slower on AVX2 (75 against 58 ns), so the
one kernel of 8 rows by 1 vector stays.

The final version beside the Faiss tree, in CPU nanoseconds per row, run one after the other in three parallel series. Faiss
only partitions indexes; it copies no rows and computes no boxes or hashes.

| | `real` | `skewed` | Rate against Faiss |
|---|---|---|---|
| Faiss adaptive k-means tree, one run | 1,271, 1,482, 1,275 | 1,239, 1,824, 1,430 | |
| `SubtreeBuilder`, compiled, best repetition | 374, 469, 296 | 665, 710, 541 | 3.2-4.3x on `real`, 1.9-2.6x on `skewed` |
| `LocalBuilder`, second and third build in a JVM, all threads' CPU time | | 815-1,195 | about 1.4x |
| `LocalBuilder`, first build in a JVM, all threads' CPU time | | 1,627-2,134 | about 0.8x |

A second series, with another loop order in the cache line reads (no difference in six alternating runs), gave `SubtreeBuilder`
2.3-4.1x on `real` and 2.1-3.1x on `skewed`. Alternating runs also put the final version at about 600 ns on `skewed` and the
version before parameter tuning at about 490 ns; the cause of that difference was not found.

**The target of 3x is not shown: the compiled `SubtreeBuilder` is near it, and `local build` misses it.** These runs need
repeating on an idle machine. Profiles show two causes for `local build`.
JIT compilation took 38% of the CPU time of a whole first build of 2M rows, shard writing included.
And `LocalBuilder` copies every row from an input block to its subtree, which adds cache
misses, page faults and garbage collection.

None of these gave a gain above the noise, so none was kept: a pool of row blocks, prefetching in that copy, input blocks
of 32 MB, shards of 256 MB, transparent huge pages, and forbidding the inlining of kernels. Not tried: partitioning resident
input in place, with subtrees as ranges of one block; an ahead-of-time cache.

[construction-speed.md](construction-speed.md) continues this work.
