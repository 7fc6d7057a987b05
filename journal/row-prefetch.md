# Prefetching rows, and keeping cells cached

A 4 GiB worker has 1.2 GB of page cache for 1.6 GB of rows and cells, so it made 400 to 700 disk reads a second under the standard load.
A search read its rows one after another, and the slowest of 40 workers sets a query's latency.

## Prefetching

Measured on one worker with a script that reads 20 groups of 50 random uncached rows, twice in turn:

| Microseconds per row | Elapsed | Processor |
|---|---|---|
| `pread` | 57, 65 | 29, 34 |
| `WILLNEED` advice for the group, then `pread` | 11, 15 | 11, 15 |

The product uses `madvise` on a mapping, because Java exposes no file descriptor. `MemorySegment.load` would wait for each range. The gain of
a whole query was not measured alone. With faster boxes, and on other machines, the slowest worker's median fell from 19 to 14 ms, and the seed's from 10 to 4.

Only row files are prefetched. Mapping every input chunk cost far more than it gained; see [K106](K106-mapped-chunks.md).

## Cell files after a switch

Median of cubes in the 10 s after the switch at B3, in ms:

| Preloading | `manifold` | `skewed` |
|---|---|---|
| Published files first, so the new version's cells load after the switch | 537, 1,057 | |
| Cells of both versions before any rows | 95, 93, 115, 110 | 64, 79, 80, 70 |
| Cells are also read twice | 75 | 31 |
| Release 0.1.0 | | 31, 31, 31 |

The third row, one run, differs from the second by that change alone. Linux evicts pages that were read once in order, so the rows that were preloaded after
the switch presumably displaced the new cells, while the old version's pages stayed.
