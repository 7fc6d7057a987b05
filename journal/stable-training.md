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

## Removed

Commit `3d2e646a` is the last that has the plans `exchange_statistics` and `gather_sample` of [root-contention.md](root-contention.md), and
the per-partition caches of tree node ids and retained rows. Exchanging statistics was still needed where a batched sample exceeds a task. Such
a node now pulls its sample once per round and accumulates it in pieces.
