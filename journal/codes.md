# Codes

Index format 2 shares a normalization and a grid between segments; see [batch-scan](batch-scan.md).

An index file is replicated and holds no rows, so its codes alone must reduce a query to a few dozen row reads. The 4-bit
cells of 0.1.0 leave thousands. The budget is about 50 bytes per row at 64 dimensions.

All times are measured thread CPU times on one AMD EPYC with AVX-512 VBMI, shared with other work at a load of 3 to 7 threads
per core. Repeated runs varied by up to 2x. Narrower vectors were selected with `-XX:UseAVX=2` and `-XX:MaxVectorSize=16`.
NEON and AVX-512 without VBMI run the same source and were not measured.

## Design

- **Normalization per segment.** Rows are centred and scaled in float64 before anything is rounded to float32. All margins are
  then relative to the segment's own extent, so large offsets, subnormals and near-duplicates need no special case. It costs
  one rotation per probe and segment.
- **Outliers** are left out of the sample that fits the grid, if they are under 5% of it. They fall into unbounded cells and get
  a large or infinite error; the other rows are unaffected.
- **One scan kernel for all widths.** A table has as many entries as a vector has bytes, and a code stores its four most
  significant bits lowest. A byte shuffle then uses 6, 5 or 4 bits without a shift. The rows that pass get 6-bit bounds, so the
  candidates are the same: 24 and 211 to 212 per probe at the exact limits of k = 10 and 100, on 1M real rows.
- **One lane per row in the encoder.** No operation combines lanes, so the bytes cannot depend on the width.
- **A block-diagonal basis** in groups of 64 axes takes 256 bytes and 64 multiplications per axis at any dimension. It ignores
  correlations between groups.

## What each part gains

Milliseconds per 10-NN probe over 1M real rows in 45 segments, without tree pruning, starting from 1.5 times the final limit.
Each is the median of 15 passes that alternate between the variants in one JVM.

| Variant | 256 probes: 512 bits | 256 | 128 | One probe: 512 bits | 256 | 128 |
|---|---|---|---|---|---|---|
| All parts | 0.66 | 1.30 | 1.75 | 3.37 | 2.84 | 5.42 |
| Its fastest and slowest pass | 0.41, 0.73 | 0.95, 1.83 | 1.15, 2.18 | 2.09, 3.96 | 2.64, 5.03 | 3.45, 6.33 |
| Identity instead of PCA | 1.47 | 3.18 | 3.73 | 7.24 | 6.79 | 10.44 |
| No block boxes | 0.72 | 1.51 | 1.83 | 3.78 | 3.60 | 6.17 |
| No finer units in later stages | 0.68 | 1.34 | 1.88 | 3.30 | 3.19 | 5.72 |
| No new threshold per block | 0.66 | 1.29 | 1.84 | 3.11 | 4.22 | 5.60 |
| No decoding of whole blocks | 0.66 | 1.29 | 1.72 | 3.04 | 2.91 | 5.42 |
| No prefetch | 0.63 | 1.33 | 1.75 | 1.95 | 4.27 | 6.52 |

Prefetching loses at 512 bits, so only narrower vectors use it. Decoding whole blocks matters only while the limit is loose: in
one run of the complete search, batches took 1.4 instead of 2.1 ms per probe. Disabling the Vector API's bounds checks gained
nothing beyond the noise.

## Encoding

The target was 250 ns per row. The first encoder took 190 to 410 ns when warm at 512 bits, 320 to 500 at 256 and 410 to 680 at
128, and 1.3 to 1.5 s of JIT time. Excluding the kernels from inlining did not reduce that. Reinterpreting a vector is very slow
until C2 has compiled it, so packing moved to scalar code on eight bytes at a time. That saves about 0.35 s of JIT time and costs
about 60 ns per row (330 to 420 ns at 512 bits), which pays up to about 6M rows per JVM. The target was not met under this load.

## Boxes

A box is aligned with the input axes, and rotated codes are not. Milliseconds per cube with 100 to 1,000 hits, over the same 1M
rows at 512 bits; 0.1.0 takes 4 to 7, including its tree pruning:

| Filter after the enclosing ball | Time |
|---|---|
| Decode each row and test its axes in adaptive order | 103 to 135 |
| Decode a block and test all axes on it in adaptive order | 37 to 43 |
| Test a block on its selective axes (2.7 on average) and the remaining rows (0.9) singly; chosen | 34 to 36 |
| The same, with the ball's centre moved away from the segment | 29 to 35; 8% fewer blocks; dropped |

The wrong guess was that the ball would do most of the work: 92% of the blocks pass it. Simulated on exact rows, the ball and a
hyperbox per 1,024 rows leave 65% of the rows; a separating halfspace then leaves 7.5%, an additional stored bit per input axis 6.2%, and the
four best axes 1.4%. The best axes win, but need the block decoded, which dominates the time.

Where PCA does not reduce the variance after the first 16 axes by a quarter, the basis only sorts the input axes, and the tables
test the box directly. This covers uncorrelated data and every dimension up to 16. The remaining share was 0.32 to 0.54 in real
shards, 0.04 to 0.57 for `skewed` and 0.90 for `uniform`. A first version kept the finer units of later stages, in which a saturated
entry no longer excludes a row: 80 instead of 19 ms.

Complete searches, one run each, in milliseconds per single query as 0.1.0 / now:

| Query | 512 bits | 256 | 128 |
|---|---|---|---|
| 10-NN, 2.47M real rows | 8.1 / 5.5 | 10.4 / 8.7 | 16.1 / 10.9 |
| The same in batches of 64 | 4.3 / 1.6 | 4.3 / 3.6 | 11.5 / 3.7 |
| Box, real rows | 14 / 64 | 17 / 87 | 13 / 148 |
| Box, 2M `skewed` rows | 1.4 / 4.7 | | |
| Box, 2M `uniform` rows | 42 / 19 | | |

**Boxes on correlated data are 3 to 11 times slower than in 0.1.0.** Never rotating would give them the table scan, at 2.2 times
the cost of every kNN scan on real data. Batches of kNN probes are the main load, so the rotation stays.

## Proof of the margins

Let z be a point after exact centring, scaling and clamping to 2^50, and y its computed rotation. Let n be the norm of the probe's z,
and d its distance from a row's z. Clamping is a projection onto a convex set, so d is at most the scaled true distance, and equal to it
if neither point is clamped.

1. **Normalization** rounds once in float64 and once in float32: at most 1.01 * 2^-24 * |z|.
2. **Rotation.** A chain of 64 fused multiply-adds errs by at most 1.001 * 2^-18 times the product of its operands' norms. Over the
   64 outputs of a group that is 8 times as much, and groups add in squares. With step 1, |y - Mz| <= 1.01 * 2^-15 * |z|.
3. **Basis.** Every basis is checked for |MM' - I| <= 2^-16, so M changes a length by at most 2^-16 of it.
4. A row's norm is at most n + d. So the distance between the two y differs from d by at most 1.01 * 2^-15 * (2n + d) + 2^-16 * d,
   which is below 1.01 * 2^-14 * (n + d).
5. **Norms.** A float32 sum of at most 2,048 squares, in any order, has a relative error of at most 1.01 * 2^-13, and its root half of that.
   Nothing overflows, since norms are below 2^57. Underflow adds less than 2^-68 to a root. The reference distance errs by less than 2^-41.
6. **Row bounds.** Encoder and scanner compute the same decoded point, bit for bit. With the computed distance s from the probe to it
   and the stored error e, the distance between the two y is within e + 1.01 * 2^-14 * (s + e) of s. With step 4 the total rounding is below 1.02 * 2^-13 *
   (n + s + e). The margin is 2^-12 * (n + s + e) + 2^-60. A clamped row is over 2^49 from any decoded point, so its e is infinite; a probe
   with n >= 2^50 gets infinite upper bounds.
7. **Tables.** A row's computed position and a computed edge each err by less than 2^-15 of a cell, and table cells are widened by 2^-10. The
   probe's coordinate adds a relative error of 2^-22, which the radius' margin covers, as it does step 4. Rounding entries down, shifting and
   saturating only lower a sum, so a row within the radius has a sum of at most the threshold.
8. **Block boxes.** The gap grows with a cell's distance from the probe's cell, so the nearest cell of a block's range bounds all others.
9. **Box queries.** Rows and corners pass through the same monotonic normalization. A row inside the box is therefore inside the normalized
   box, and one strictly inside that is inside the original. A restored coordinate is within e + 2^-13 * (m + e) of the row's, where m is the largest
   decoded norm; the margin uses 2^-12. A permutation is exact, so its tables need only the widened cells.

`CodeSoundnessTest` fails in 13 of 18 cases with a relative margin of 2^-40, and in 12 without the rule for clamped probes. It passed without the
widening of cells when only balls used tables, because the radius' margin covers that error too.
