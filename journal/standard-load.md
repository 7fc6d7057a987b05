# Calibrating and checking the standard load

## Problem

The benchmark ran on `skewed` with cubes only and compared nine answers, so it missed that boxes on a few axes slow a rebuild
from 64 s to 98 s. Adding them to the existing calibration, of one kNN query and up to eight trials per box, would have
multiplied the cost of the dearest query, on up to 400 machines.

## Sizing a box

| Option | Result |
|---|---|
| One width, and `limit` 1,000 | The limit prunes by id, so the query is not the one to be measured. Rejected |
| A local sample alone | 500 hits among 2B rows are 0.016 rows of a 65,536-row sample. The table below shows the error of the extrapolation |
| Rare-event sampling in the generator's latent space | No query at all, but no bound on the hits either, and the generator would have to expose its draws. Not built |
| **The sample predicts a trial box; its hits are generated again from their ids** | Chosen. Any complete trial with enough hits gives the exact width |

Measured at 5M rows: 1,238 range queries took 1,238 queries on `manifold` and 1,264 on `skewed`. The mean hit counts by type were
483 to 540, and the maximum was 994.

The first trial aims at four times the target. Its hits over the target, extrapolated from counts in 50M rows, 40 boxes per cell:

| 10th, 50th, 90th percentile; one trial suffices | 200M rows | 2B rows |
|---|---|---|
| `manifold`, cube | 2.2, 4.1, 8.8; 40 | 0.8, 4.2, 17; 40 |
| `manifold`, partial box | 0.9, 4.1, 8.7; 40 | 0.3, 3.4, 12; 36 |
| `skewed`, cube | 0, 0.8, 18; 27 | 0, 0, 50; 10 |
| `skewed`, partial box | 0.1, 3.3, 14; 35 | 0, 2.1, 8.2; 25 |

The 5M-row runs hid a fault. A small cluster of `skewed` has fewer than the 64 fitted sample rows, so the power law spans
several clusters and is far too flat. After an empty first trial at 2B rows, the second had a median of 4 million hits, and at
worst all rows. Growth now stops at the next sample row, which gives a median of 19,000 and at worst 138,000 (extrapolated
from 2M rows).

## Checking 200 answers

The product's scan shares its read among a batch, but not its arithmetic. Batches of ten per version would have read the input
more than 20 times. All versions of a run hold the same rows, so one batch on the latest version serves both, and works at retention 1 too.
With 5M rows on one core of a heavily loaded machine it took 50 s on release 0.1.0 and 56 s on `835d8b6`, below the two minutes after
which a scan is hedged.

A faster scan kernel was rejected, because the reference should share nothing with the search. Sizes and scan answers are
instead kept in a file, keyed by the generator's parameters and the query. That also gives two releases identical queries.

## Workers declared down

No release counts these in its API, so the benchmark polls the status once a second. The count is a lower bound.
