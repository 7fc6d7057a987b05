# Release 0.6.0 against 0.5.0 on one machine

The work on large clusters must not slow a first build, `run-nights` or a print on one machine. **No slowdown repeated, but the disk and the host moved equal runs by up to 2x.**

All figures are measured on a 32-core AMD EPYC virtual machine that ran nothing else, although its host had other tenants. Each cluster had 3 coordinators and 8 workers with 2 GiB heaps, and `manifold` rows.
*Before* is `c52ab526`. The two programs alternated, and the runs are listed in order. `skewed` rows were not run.

## Nights

`benchmarks/run-nights --distribution manifold --nights 1 --check-count=8`, with 16M rows. *After* is `4492e219`. All tree digests were equal, no query failed, and the checked answers equalled a scan.

| Build | Figure | Before | After |
|---|---|---|---|
| First | Seconds | 10.8, 18.4, 21.1 | 9.8, **23.9**, 19.8 |
| | Processor ns per row | 11,151, 10,508, 8,386 | 8,429, 8,771, 8,507 |
| Night | Seconds | 8.1, 11.8, 9.2 | 7.5, 9.2, 9.4 |
| | Query p99, ms | 749, 386, 234 | 145, 160, 170 |
| | Processor ns per row, with queries | 11,520, 11,780, 10,877 | 10,511, 11,075, 11,154 |
| | Bytes read per row | 257, 256, 257 | **262, 278, 289** |
| New seed | Seconds | 7.0, 10.4, 8.7 | 7.4, 7.8, 9.5 |
| | Query p99, ms | 411, 295, 249 | 164, 190, 193 |
| Whole run | Seconds that the cores waited for the host | 7, 847, 281 | 64, 276, 316 |

## A first build and a print

A new cluster generated and built 8M rows, and then `benchmarks/run prints` sent six prints as a warm-up and five measured ones, of which the table has the median. *After* is `d36269cf`.

| Series | Figure | Before | After |
|---|---|---|---|
| 1, on a busy host except for the last pair | First build, s | 6.7, 9.8, 5.1 | **9.3, 10.6, 7.0** |
| | Print, s | 0.71, 1.00, 0.64 | **1.17**, 0.82, **0.70** |
| 2, on a quiet host | First build, s | 9.9, 6.2, 7.8, 7.6 | 8.6, 5.3, 7.8, 5.6 |
| | Of that, a shard's mean wait for `fsync` | 1.10, 0.65, 1.04, 1.09 | 1.20, 0.27, 1.05, 0.28 |
| | Print, s | 0.68, 0.69, 0.68, 0.70 | 0.67, 0.69, 0.71, 0.72 |

The first series looked like a regression of both, so the second recorded the phases. A first build's time follows the disk's. A print may be about 2% slower, which is within the spread of its rounds.
