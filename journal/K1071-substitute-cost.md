# K1071: the cost of a substitute

**Found by** the [fourth series on 30 workers](faults-on-30-workers.md#the-fourth-series). Boxes took 4 to 13 s in the first 15 s after two workers died, and a substitute saturated during the next night.

**Status.** The decoding is 1.8 times faster. The substitute's work per query is unchanged, so that part is open, as [K500](K500-overload-after-a-loss.md).

## Where the time goes

Measured on one thread with AVX2 and 3M cached `manifold` rows, for 16 boxes of each kind with about 500 hits. A box of a larger dataset is smaller, and costs less per row.

| Per query | Cube: ms, pages, candidates | Partial box |
|---|---|---|
| Exact cells, on the builder | 11, 10,400, 701 | 7, 6,200, 672 |
| Decoded cells | 25, 20,900, 2,889 | 26, 17,700, 13,160 |
| Codes, until the cells are decoded | 114, 1,900, 2,342 | 100, 7,700, 10,922 |

- **The first seconds.** One worker wrote about 370 MB of cells, or 13 shards; the two dead ones presumably shared a copyset with it. Four boxes a second on the codes of those rows take most of a core, and the decoding, 3 s by the figure below, competed with them.
- **Afterwards.** Its cell files take 1 GB of a page cache of 1.2 GB, through which the rows pass too. In another run, the worker with the most shards made 5,000 reads a second, the other substitutes up to 2,100, and workers without further shards 1,000.
  So the further reads are mostly cell files, and the further time is their twice as many pages per row.

## The decoding

The inverse rotation of a row had two running sums, so it waited for the latency of each multiply-add. It now rotates 64 rows at once, with the encoder's kernel: **about 300 ns per row instead of 550** (measured, AVX2, 14 shards). The last
shard's file has the same checksum. The rotation of a single row got four sums, which made no measurable difference to a scan of the codes. `CodeSoundnessTest.axisErrorBoundsEveryDecodedValue` and `CellFileTest` check the results; no test asserts speed.

## What did not help

| Option | Result |
|---|---|
| Test decoded cells by saturating subtractions alone | Cubes 28 to 31 ms against 30 to 31, and partial boxes 24 to 26 against 22 to 23, on a busy machine. Removed |
| Also skip words without remaining rows | 27 to 31, and 25 to 27. The time follows the pages, which are copied and verified. Removed |
| Give each lost shard to the less loaded of its two replicas | Calculated for all pairs of dead workers on that cluster's last placement, with a substituted row at twice the cost. The busiest worker has 1.69 times the mean worker's former load instead of 1.85 at the median, 2.21 instead of 2.29 at the 90th percentile, and 2.97 either way at the 99th. The worst pairs share a copyset, which leaves no choice. Not built |
| Scan the codes if the cells exceed the page cache | Four times the processor time. Not built |
| Test each candidate against its code again | At most 1.2 times fewer remote rows, by the first table, and no less work for the substitute. Not built |

The worst case can only shrink if a copyset holds fewer of a builder's shards, or if its survivor passes some of its own shards on.
