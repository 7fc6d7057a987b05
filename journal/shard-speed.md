# Processor time from the sort to the stored shard

All figures are measured unless labelled. The machine is a shared 32-vCPU AMD EPYC VM with AVX-512, at a load average of 12 to 60.
Passes over memory varied by 1.5x between cores and minutes, so only large differences count. Rows have 64 dimensions. Index,
row and cell files kept their bytes, by the checksum of all three for a shard of 400,000 rows of each distribution.

## Problem

At `89945c8`, `shards` took 75 s of a 110 s rebuild on 40 one-core workers, and a row was copied about 32 times. I expected the copies to
dominate. **They did not:** of a worker's core in that phase, the network's tunnel, interrupts and stolen time took 43%, searches 21%,
build threads 9%, the optimizing compiler 7%, and the bulk and disk threads 6%. A sent byte costs 15 to 19 ns, which is about as much as
copying a cached row. Within the build threads, cache misses cost more than the copies.

## Method

- **Per row:** thread processor time of one shard of 400,000 rows, sorted into 330 shards, without I/O. Each figure is the median of
  seven warm repetitions in one JVM.
- **Per worker:** three one-core loopback workers with TLS, a 2.2 GB heap and 3M `manifold` rows. JVM options were compared by giving
  each worker of one cluster different ones, so that all see the same load. These are single runs.

## What each change gained

| Change | Before | After |
|---|---|---|
| Vectorized normalization, transposition and code packing; ns per row for the index file, `manifold` and `skewed` | 456, 607 | 445, 407 |
| The encoder takes leaves as they are gathered, instead of a copy of the segment; the same, in runs minutes apart | 367, 442 | 243, 326 |
| One pass for the index, row and cell file; ns per row for all three, in the same JVMs | 403, 561 | 323, 436 |
| Ids and tree node ids gathered in loops of their own; ns per sorted row | 271, 302 | 169, 169 |
| A prefix code for exponents, and a list of tree node ids per block; shuffled bytes per row | 228.1, 228.1 | 219.4, 215.5 |
| Direct reads of 2 MiB instead of 256 KiB; processor seconds per GB in a test of the device | 0.32 | 0.09 |
| Direct writes of 2 MiB instead of 1 MiB; the same | 0.13 | 0.10 |
| Socket buffers of 512 KiB instead of 128 KiB; seconds per GB of both sides in `TransportBenchmark` | 1.43, 1.48, 1.03 | 1.11, 0.87, 1.03 |
| Read-ahead when an index file is loaded; `commit` of one 6-core worker with 5M rows, s | 1.2, 1.4, 1.1, 0.7 | 0.5, 0.4, 0.4, 0.2 |
| Then parallel loads | | 0.4, 0.3, 0.3, 0.1 |
| `-XX:LoopOptsCount=5 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`; C2's seconds from the start through two loaded rebuilds | 27.5 | 13.7 |

Run at the same time, writing the three files of `manifold` took 697 ns per row at `89945c8` and 323 after the first three changes.
With the compiler options, query threads took 18.5 s against 18.4, and build threads 24.5 against 23.7. The three options were not timed separately.

The transposition needs no gather instruction: interleaving the quarters of an array three times transposes 64 rows of any dimension.

## How small a shuffled row can be

Bits per value, calculated on the cells of a two-level k-means tree. The last two rows leave out the size of their model.

| Model | `skewed` | `manifold` | Real descriptors |
|---|--:|--:|--:|
| Four exponent bits, as before | 28 | 28 | 28 |
| **The entropy of the exponent, which `ExponentCoder` approaches** | 26.4 | 26.9 | 27.0 |
| The entropy of sign and exponent per subtree and axis | 24.7 | 26.1 | 25.4 |
| A Gaussian per subtree, with its full covariance | 23.2 | 25.0 | 24.9 |

The chosen code costs about 25 ns per row on both sides together, and saves 130 to 240 ns of network time (calculated). It codes 64 exponents with six
`Long.compress` operations, which are slow on processors without a fast `pext`; none was measured. On `manifold` the next model would
save 7 more bytes and the last 15. I estimated that variable-length mantissas and sharing the models would cost about as much, and built neither.

## What failed

| Attempt | Result |
|---|---|
| Prefetching only the values in the sort | No gain. The misses of each row's id and tree node id remained serial. |
| `FreqInlineSize=50`, `InlineSmallCode=500` and `MaxInlineLevel=6` on nodes | C2 11.9 s instead of 13.7, but build threads 25.3 s instead of 24.5 |
| Four times the C2 thresholds on nodes, with early compilation of kernels | C2 9.6 s instead of 16.8, but query threads 17.3 s instead of 15.8 |
| Excluding the Vector API's own methods from C2 on nodes | C2 14.3 s instead of 15.4, and 2.9 s more warm-up |
| An integer clamp in `quantizeColumn`; four rows per step in the cell kernel | No gain above the noise; reverted |
| Huge pages for the heap | Construction 365 ns instead of 444 and the index file 389 instead of 445, within the noise between cores |
| Parallel loads alone | A running load counts with an upper estimate, so the last index of a version that just fits was skipped. A sequential pass follows. |

## Many-core workers

One 6-core worker rebuilds 5M rows in 4.7 to 5.7 s. `commit` was its serial stage. What remains is the device, which other jobs shared: `scan`
reads 1.3 GB in 1.1 to 2.0 s, and seven concurrent shards write at 1.35 GB/s together, for three quarters of `shards`. Eight workers on one disk
have the same limit. Neither B9 nor B10 was run on this machine.

## Not tried

- Reusing a shard's row arrays. On a real worker their zeroing and all concurrent marking took about 1% of the samples.
- Sending pooled direct buffers from the scratch file to TLS. The copies in the bulk and disk threads took about 1% too.
- Unpacking the shuffle straight into a subtree's block, which needs segments sorted by tree node.
