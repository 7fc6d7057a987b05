# Root contention

## Problem

Hundreds of workers hold rows of the same tree node. If each ran GNG on its own copy of the neurons, their insertions
and removals would conflict, and the tree would depend on the partitioning. [training-scheme.md](training-scheme.md)
removes the conflict: a round only adds to integer statistics. What remains is where those statistics are added.

## Options

Both are built, selected by `--training-plan`, and give the same digest.

- **Exchange statistics.** Every partition accumulates in place, and a reduce tree merges each round. A round of one tree
  node is at most 15 KB per worker, and there are 8 rounds, whatever the row count.
- **Gather the sample.** One worker pulls the rows of all rounds, 8,400 to 100,000 of them, and trains alone.

Measured on 40 one-core machines with 40M `skewed` rows and no query load, three alternating runs:

| Plan | `scan` (the root), s | `train` (levels below), s | Whole build, s | Training bytes |
|---|---|---|---|---|
| **Exchange at the root, gather below** | 1.3, 1.5, 1.3 | 1.4, 1.2, 1.5 | 19.2, 18.4, 18.7 | 259 MB |
| Exchange everywhere | 1.4, 1.3, 1.1 | 3.5, 3.5, 3.5 | 21.4, 20.3, 20.5 | 375 MB |
| Gather everywhere | 0.8, 1.0, 1.0 | 1.6, 1.4, 1.2 | 18.6, 18.7, 18.4 | 277 MB |

Below the root, exchanging costs 2 s more, because statistics grow with tree nodes times workers. At the root, gathering
was 0.4 s faster in that phase, which is within the spread of the whole build, and sent 18 MB to one worker. The root
keeps exchanging, since no node then receives more than 8 messages per round at any cluster size.

I had expected the root's sample to be too large to gather. Capping a batch at 12,288 rows made it at most 26 MB, so the
choice at the root hardly matters at this size.

| Workers | Bytes per round of the root | |
|---|---|---|
| 40 | at most 0.7 MB in all, and 120 KB into any node | calculated |
| 400 | at most 6.9 MB, and 120 KB | calculated |
| 1,000 | at most 17 MB, and 120 KB | calculated |

The total counts one 15 KB reply per edge of the reduce tree; the frozen neurons travel down the same edges. At 200M rows
on 40 workers, all training traffic was 418 MB, or 0.8% of the input (measured). Nothing was measured on more than 40 workers.
