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
