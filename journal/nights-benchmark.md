# A benchmark of successive nights

**Problem.** `rebuild-local` rebuilds unchanged rows, which a design that reuses the previous version would win trivially. It also reports only the network
bytes that the build counts itself, and none after the commit.

| Question | Choice | Rejected |
|---|---|---|
| New rows | The generator's next rows, written to a file and imported by the measured program | `dataset generate` again: the same seed repeats the first rows, and another seed has other clusters. A new option would not exist in 0.4.0 |
| Bytes | The kernel's counters, until the previous version's files are deleted | The build's own figures, which omit deferred work |
| Checking the old version's answers | Scan the new version, and remove the appended ids; kNN scans use 2k | A retention of 2, which changes the work. The old version is retired before the load ends |
| Queries | Calibrated once per cluster | Each night: box calibration regenerates rows from their ids, which is wrong for rows of new clusters |

**Failure.** The loopback counter covers the machine. Beside other tests it gave 13,751 bytes per row for a build that reported 277. On an idle machine the two differ by at most 4.

## Release 0.4.0

Measured on an otherwise idle 32-core AMD EPYC machine with ext4: the defaults with `--nights 2`, three clusters per distribution, alternating.
No query failed, and all compared answers equalled the scan. First builds have no load.

| Rows | Build | Seconds | p99 ms | Network B/row | Read B/row | Written B/row |
|---|---|---|---|---|---|---|
| `skewed` | First | 21.4, 24.6, 25.4 | | 301 | 1,728-1,749 | 719-721 |
| | Night | 19.3, 12.4; 21.1, 21.6; 16.6, 23.0 | 48-172 | 302-357 | 2,609-2,706 | 730-830 |
| | New seed | 18.8, 24.9, 18.0 | 52-66 | 330-358 | 2,656-2,721 | 785-831 |
| `manifold` | First | 24.6, 27.0, 26.0 | | 305-371 | 1,747-1,928 | 723-842 |
| | Night | 21.6, 21.5; 25.5, 22.0; 14.6, 13.5 | 97-173 | 315-368 | 2,627-3,449 | 750-842 |
| | New seed | 20.4, 24.1, 23.1 | 103-138 | 342-374 | 2,682-2,742 | 798-853 |

Nearly all of the nights' spread is in the `shards` phase, 6.3 to 18.4 s. Most slow nights also sent up to a fifth more bytes, which fits duplicated tasks, but one of
23.0 s did not. One run therefore proves nothing below a factor of two.

## Release 0.5.0 against 0.4.0

Measured with the defaults on an otherwise idle 32-core machine: three alternating runs with one night each under the standard load. No query failed, and all compared answers equalled
the scan. `manifold` is commit `de323b0e`, and `skewed` is `b66796e5`.

| Rows | Build | Release | Seconds | p99 ms | Network B/row | Read B/row | Written B/row |
|---|---|---|---|---|---|---|---|
| `manifold` | Night | 0.5.0 | **7.3, 7.6, 7.5** | 97-189 | 37 | 260-266 | 511 |
| | | 0.4.0 | 25.5, 21.6, 22.6 | 105-212 | 353-374 | 2,727-3,488 | 818-850 |
| | First | 0.5.0 | 20.1, 10.6, 10.1 | | 302 | 333-387 | 553-554 |
| | | 0.4.0 | 23.4, 21.3, 18.5 | | 313-372 | 1,764-1,894 | 737-835 |
| `skewed` | Night | 0.5.0 | **9.2, 7.2, 6.5** | 67-84 | 54 | 252-258 | 510-512 |
| | | 0.4.0 | 16.7, 15.9, 17.5 | 76-107 | 315-343 | 2,734-3,409 | 757-803 |
| | First | 0.5.0 | 9.1, 18.9, 16.8 | | 300-331 | 341-357 | 554-600 |
| | | 0.4.0 | 30.2, 24.5, 24.1 | | 301-355 | 1,744-1,903 | 719-818 |

A night is 3.0 times as fast on `manifold`, and 2.3 times on `skewed`. The worst runs give 3.4 and **1.9, which misses the target of 2.** The slow first builds had disk stalls in `shards`.
The 40% cluster of `skewed` costs nothing: its median night is 0.96 times that of `manifold`, though in another series of runs.

On `manifold`, `scan` took 0.3-0.4 s, `partition` 1.2-1.4, `shards` 5.4-5.7 and `commit` 0.1. The median latency during the night **rose** from 20-22 to 27-30 ms, and no burst of
queries fell into the shorter nights, which flatters their p99. All processes together took about 10,100 ns per row against 11,600-13,000, and on `skewed` 7,600-9,000 against 8,600-10,900.
Of the 54 network bytes of `skewed`, 47 are replication.

The `skewed` series was repeated in the same way at `8d375f3d`, again without a failed query or a wrong answer. A night gained 2.6 times in the median and 2.1 in the worst runs, but only 1.8 in the
first pair. A first build gained 1.5 times. The nights are no faster than those above, so the better ratio comes from the slower runs of 0.4.0.

| Build | Release | Seconds | p99 ms | Network B/row | Read B/row | Written B/row |
|---|---|---|---|---|---|---|
| Night | 0.5.0 | **8.2, 7.0, 10.4** | 91-110 | 53-57 | 254-270 | 509-512 |
| | 0.4.0 | 15.0, 21.4, 21.9 | 61-121 | 302-357 | 3,377-3,495 | 735-832 |
| First | 0.5.0 | 16.3, 14.9, 16.9 | | 300 | 332-390 | 555 |
| | 0.4.0 | 27.7, 21.6, 24.3 | | 350-362 | 1,877-1,889 | 805-825 |

## A new seed

`manifold` at `6d0bf72e` against 0.4.0, 16M rows, three alternating runs. The host withheld much processor time in the first, and some in the second. No query failed.

| | `6d0bf72e` | 0.4.0 |
|---|---|---|
| First build, s | 20.4, 13.5, 9.0 | 24.3, 24.5, 26.9 |
| New seed under the standard load, s | 12.9, 7.7, 8.3 | 25.9, 14.0, 16.5 |
| Its p99, ms | **698**, 169, 191 | 186, 126, 218 |
| Its B/row: network; read; written | 226-230; 203-232; 541-552 | 306-371; 3,387-3,517; 736-848 |

The medians gain 1.8 and 2.0 times. On [400 machines](two-billion-rows.md) a first build gained nothing.

## Against the baseline

`benchmarks/rebuild-local 10000000 8` on an idle 32-core machine, three alternating runs: 4.2, 5.9 and 4.0 s at `8364e1de`, against 9.4, 9.6 and 13.1 s at `f4784f0`, or 2.3 times in the median.
Each commit ran its own version of the benchmark, whose mixes of boxes differ. This rebuild appends no rows, which favours the new code.

## Ten nights

Measured once at `324e5262`: 3M `manifold` rows, four workers with 768 MiB heaps on six cores of a busy machine, standard load. Night 5 adds 5% of rows from new clusters. No
query failed. Network bytes are the build's own count, because other programs used the loopback device.

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 10.4 | 5.7 | 4.4 | 4.5 | 4.4 | 4.4 | 3.8 | 6.9 | 4.6 | 4.3 |
| Network B/row | 25 | 24 | 25 | 32 | 52 | 27 | 28 | 28 | 28 | 29 |
| Read B/row | 285 | 287 | 285 | 284 | 310 | 1,490 | 290 | 290 | 290 | 284 |
| Stored B/row afterwards | 1,261 | 1,262 | 1,262 | 1,262 | 1,262 | 1,262 | 1,262 | 1,262 | 1,262 | 1,262 |

Disk use is flat, and the last night is faster per row than the third; the first two shared their cores with tests. Its network bytes are 14% above the first night's. The reads of
night 6 are about one pass over all stored bytes, presumably the first scrub, which starts after ten minutes.

## Where a one-core worker's time goes

Nanoseconds per row in a third night without queries, from async-profiler: three one-core workers with TLS and 2M `manifold` rows each, on a busy Xeon at 2.8 GHz.

| Step | ns/row |
|---|--:|
| Encoding codes: sorting a leaf, rotating, quantizing | 520 |
| Writing row and cell files, of which 350 is the page cache | 670 |
| The rest of the index writer, and training codebooks | 300 |
| `SubtreeBuilder` | 600 |
| Patches: one encoded, two assembled | 570 |
| The pass, and the second read by the pull | 510 |
| Collection, compilation, zeroing | 410 |
| Messages, loading, training and the rest | 650 |
| **All** | **4,230** |

No method has over 4% apart from the page cache, so the 1,000 ns that the design hoped for are out of reach of local changes: the row is read twice, descends every level, is rotated, and is written
three times. A first night adds about 1,000 ns of compilation at this size.
