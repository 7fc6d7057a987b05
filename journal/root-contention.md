# Root contention

## Problem

Hundreds of workers hold rows of the same tree node. If each ran GNG on its own copy of the neurons, their insertions
and removals would conflict, and the tree would depend on the partitioning. [training-scheme.md](training-scheme.md)
removes the conflict: a round only adds to integer statistics. What remains is where those statistics are added.

## Options

Both were built and gave the same digest, until [stable-training.md](stable-training.md) replaced them.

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

Under query load the rounds cost more, so the root now gathers too, on up to 512 workers: see [pass-balancing.md](pass-balancing.md#the-root).

## Bytes per round

Measured in whole builds: the `statistics` bytes between all nodes, divided by the root's 8 rounds.

| Workers | Rows | Per round, MB | Calculated beforehand | Rounds 2 to 8, s each | All other training, GB |
|--:|--:|--:|--:|--:|--:|
| 40 | 200M | 0.5 | at most 0.7 | about 0.1 | 0.35 |
| 400 | 2B | 4.5 | at most 6.9 | about 0.2 | 5.5 |
| 998 | 200M | 9.5 | at most 17 | about 0.2 | 7.1 |

That is about 10 KB per worker and round at every size, and no node receives more than 8 replies. The root is therefore no
bottleneck. What grew instead is the broadcast of the levels below it. Every worker receives all their centres, so on 998
workers that is 14% of the input's size, and the largest level takes 1 to 2 s to arrive, since a node forwards it only
when it has all of it. Forwarding pieces as they arrive, as the manifest does, is untried.

## One pass per level

A level's sample depends on its children's row counts, which the census of the previous level yields. Collecting it was
therefore a second pass, and with [direct I/O](direct-io.md) that pass read the device: 5.3 s per worker in `Train` on 40 workers.

A larger tree node samples a smaller fraction of its rows, by the same hash. The census now keeps the sample that each
child would have at the smallest size that is still split, 1.7% of the rows, and the real sample is a subset of it. A
worker checks that inclusion, and reads the chunk if it fails. `Train` fell to 0.5 s, and the census did not grow measurably (4.5 and 4.9 s).
