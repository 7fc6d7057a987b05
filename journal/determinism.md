# Determinism

## Problem

The tree must depend on the rows, the seed and the leaf size alone. Then a retried task, a rebuilt shard and a
single-process build all give the same bits, and one digest comparison checks a whole cluster build.

## Sources of variation, and the choice for each

| Source | Choice | Rejected |
|---|---|---|
| Order of summation across partitions | Residuals, errors and utilities are rounded to integers per row. | Float sums in a fixed reduction order depend on the partition count. |
| Which rows form a batch | One hash of (node key, id) gives a slot; a round takes a run of slots. | A hash per round costs eight hashes per row and level. |
| Random rows for seeds and insertions | The maximum of a priority derived from (round key, id); ties go to the lower id. | A reservoir depends on row order. |
| SIMD width | A lane holds one centre and sums in dimension order, with fused multiply-add in the scalar code too. | Dimensions in lanes need a horizontal sum, whose order depends on the width. |
| Ties between centres | The centre index replaces the five low mantissa bits of the distance, and one integer minimum decides. | A second pass to find the lane of the minimum. |
| Row order in a subtree | Training and assignment ignore it; a leaf is sorted by id. | Sorting first and partitioning stably was slower: see [training-scheme.md](training-scheme.md). |
| Who splits a node | The upper tree and the subtree builder share `StableTrainer`, `BatchedTrainer`, `Splitter`, `NodeSpec.createChild` and `TreeHash`. | |
| Library functions | Training uses only correctly rounded operations; a priority is distance / uniform, without a logarithm. | |

## The whole float32 range

Float32 squares overflow above 1.8e19 and vanish below 1e-23. The first plan was one power-of-two scale per tree node in
the assignment function. It was dropped on paper: no single scale serves a node that holds both 1e-30 and 1e30, an offset
of 1e30 on one axis overflows when another axis needs scaling up, and scaling adds work to the inner loop.

Instead, a row whose nearest float32 distance lies outside 2^-100 to 2^120 is compared again in float64. That decision depends
only on the row and the centres. A row equal to its centre skips the second pass, so duplicates stay fast. The cost is that
data whose distances all lie below 1e-15 or above 1e18 is assigned by scalar code; that slowdown was not measured.

Statistics still need a scale. It is the power of two that maps the median distance between consecutive neurons to about 2^12.
Residuals saturate at 2^16 and errors at 2^40, so an outlier cannot erase the resolution. A batch has about 12,288 rows at most,
so int32 residual sums stay below 2^30. A sum that wrapped around would still be independent of order.

## Termination

A node is split by id ranges if training finds fewer than two distinct neurons, if its parent's split left all rows in it, or
from depth 20 on. Such a split at least halves the id range, so the leaf size limit holds on any input.

## The digest

The digest is a SHA-256 Merkle hash of splitters, leaf boxes, ids and rows. A leaf's rows and ids enter as one 64-bit
non-cryptographic checksum, so SHA-256 does not read them. The digest therefore detects faults, but does not resist
deliberately constructed collisions of rows. A tree of one leaf has no splitter, so its digest does not depend on the seed.

## Evidence

| Test | Shows equal results for |
|---|---|
| `SimdKernelsTest` | each SIMD kernel and its scalar definition, at partial vector lengths |
| `BatchedTrainerTest` | a sample in pieces, a gathered sample and all rows |
| `TreeDigestTest` | 1 to 64 partitions, shuffled rows and any subtree row limit; forked JVMs with 512, 256 and 128-bit and scalar kernels; one recorded digest |
| `LocalBuilderTest` | 1 to 5 threads, resident and spilled input |

They run on 13 kinds of input, from identical rows to random bit patterns. So far they have run only on x86-64.
