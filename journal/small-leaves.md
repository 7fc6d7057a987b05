# Extreme leaf sizes

## Problem

The API accepts leaf sizes from 1 to 65,536, but a build sized its shards by the rows alone. A review measured that one-row
leaves take 1.5 KB per row, six times the row itself. With a 400 MB heap, a build of a million such rows then ended the worker with
`OutOfMemoryError`, and the build waited for it to return. On a cluster every worker would have died in turn. Leaves of 65,536 rows
at dimension 2,048, which are 512 MB each, did the same to a 2,200 MB heap.

## Options

| Option | Verdict |
|---|---|
| Raise the minimum leaf size | Rejected: small leaves work on small data, and the tests use them to get deep trees |
| **Add the tree nodes to a row's size,** for the subtree limit and the disk estimate | Chosen. The default's limit falls by 1%, and no tree changes |
| Divide a large leaf among tasks | Rejected: a leaf is the unit of encoding and hashing |
| **Refuse leaves above 32 MiB** at submission and in a schedule | Chosen. Every leaf size remains valid up to 128 dimensions |

## Results

Measured on a shared machine, with one worker and its coordinator on the same one or two cores; one run each.

| Rows | Dimension | Leaf size | Heap, MB | Build, s | Remark |
|--:|--:|--:|--:|--:|---|
| 1M | 64 | 1 | 400 | 67 | Three distant queries did not finish in 60 s. The version is nine times the shard cache, so each reopens shards |
| 60,000 | 2,048 | 1 | 2,200 | 114 | Verified |
| 5M | 2 | 1 | 2,200 | 137 | `verify` did not finish in 100 s |
| 100M | 1 | 1,024 | 2,200 | 83 | `verify` did not finish in 100 s |
| 100,000 | 2,048 | 4,096 | 2,200 | 29 | Verified |
| 2M | 128 | 65,536 | 2,200 | 27 | Verified |

## Found on the way, and left

- 250,000 `skewed` rows at dimension 2,048 took 124 s, of which `train` took 74, and over 200 s beside other builds. The progress implies more than ten upper
  levels. My guess is that most rows of the isotropic cluster go to one centre at each level. A fix would change the digests.
- `--partitions 100000` on 2M rows and one core did not finish in 200 s. Each partition computes and merges its own statistics.

## Index files

With index files, `SmallLeafIT` (leaf size 1, 160 MiB, 32 cores) ended its worker in three runs of three. Two were examined:

- One ended while shards were written. A resident splitter always has room for 32 centres, 8 KiB at 64 dimensions, and the cache counted only the stored ones.
  It now counts the padding. With the default leaves an index then took 1.18 times its file, so the estimate before opening rose from 1.125 to 1.25. That is still too low for small leaves.
- One ended during training, with 63 MB in large arrays. All partitions were scanned at once, and each kept most of its rows as a sample. Scans are now
  limited to the task slots, which equal the earlier limit if a worker has 1 GiB of heap per slot.
