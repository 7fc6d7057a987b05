# Builds of many small files

## Problem

A file has at least one chunk, and a chunk at least one partition. One million `manifold` rows of 64 dimensions took 15.4 s from 20,000
files of 50 rows, and 2.0 s from one file. Half of the files were uploaded and half read with `--on-workers`.
All figures are measured on four workers that share four cores of a busy machine, and all builds had the same digest.

## Causes

The shares are from one worker's profile. The changes were timed only together.

| Cause | Share | Change |
|---|---|---|
| Five maintenance loops sorted all file names | 24% of the Java samples | Names are listed by kind, and reconciliation pauses 1 s longer per 2,000 files |
| Each pull hashed and searched a run's list of partitions once per partition | 17% | Constant-time lookups |
| Five direct reads for the header of a chunk | 90% of the samples in direct reads | One read; chunks up to 128 KiB use the page cache |
| One result and one thread switch per partition and training round | Not separated; `scan` took 7.9 s | Tasks take batches of partitions |
| Each pull searched the catalog for each partition | 10%, after the others | Once per change of the catalog |

## Results

| Input | `89945c8`, two runs | `2b247a4` | `8e9f0cd`, three alternating runs |
|---|---|---|---|
| One file | 2.0 (cold: 5.2) | 2.4 | 1.4, 1.8, 1.2 |
| 2,000 imports of 500 rows | not run | not run | 1.4, 1.4, 2.1 |
| 20,000 files of 50 rows | 15.6, 15.4 | 3.9, 3.7, 3.7 | 2.0, 2.4, 2.4 |

The last column includes other speed-ups of the build. The target of 1.2x is met by the medians at 500 rows per file, and missed at 50, with 1.7x.
A file still costs about 0.17 ms of processor time, as much as 40 rows: it is opened, and passed to a background thread, once per pass.

## Not built

- **Merging chunks.** Removing a file, restoring a lost chunk and `--skip-imported` all relied on the chunks of each file. It [was built later](merged-files.md).
- **Partitions of several chunks.** Neighbouring chunks have different replicas, and a grouping by replicas would have to be stored, because repair changes them.
- **One unit of work per batch.** It would remove most of the rest, but the state of a partition waits for shared computations, which a unit of work must not do.
