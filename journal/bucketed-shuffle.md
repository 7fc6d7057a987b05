# One pass, and a shuffle by subtree

**Problem.** A build read every row once per upper level and once more to sort it by shard. The sort needed the shards, and those needed the counts. It wrote one
segment per chunk and shard, which is quadratic: 33 rows each at 2B rows and 3 at 20B (calculated). Every builder called every worker.

## The pass

Rows are sorted by **subtree**, in depth-first order, which is known as soon as the levels are. One pass can therefore assign, count, checksum and sort, and
the [placement](subtree-placement.md) follows it. Each block descends all levels while it is in the processor's cache.

- **Rows stay in a row file** if their subtree has a quarter of a window of 256 rows. A builder reads such a window once for all its subtrees, so the
  threshold bounds the bytes read at four times the bytes needed. A copy costs a write and a read, so a threshold of a half to a quarter breaks even
  (calculated; no other was tried). A window takes 32 bytes of bits per subtree. A subtree number per row would take 100 MB at 25M rows.
- **All other rows** of a batch form one *run*, whose segments end at subtrees. A run has at most 65,536 such ends: beyond that, small subtrees share a
  segment, and the builder drops the rows that it did not ask for. A fixed minimum of 8 rows per segment was my first plan. In a night, a few hundred strays of
  one run would then span all shards, and every builder would fetch some.
- **Runs stay on the heap** up to a fifth of it. A one-core worker keeps only the rows that leave its row files there, up to a sixteenth.
- **The leader learns** the counts by subtree through the reduce tree, and for each worker its 256 largest counts per batch and a bitmap of at most 4 KB of the
  subtrees of which it has rows. A builder calls only those workers.
- **Each partition's counts are stored with its run,** so a new leader, or a pass that is repeated after the loss of a row file, rereads no finished partition.

## Exactly once

A run mixes partitions, and a reply may end within a run, since one row file can hold a whole shard. The old rule, that a reply covers whole partitions and is
discarded if another has delivered one, no longer worked.

| Option | Verdict |
|---|---|
| Tag each row with its partition | 2 bits per row normally, but bytes with thousands of small chunks in a run |
| Sort again when a request names only a part of a run | Turns each lost race into a sort |
| Buffer a run's replies until it is complete | Up to one more copy of the shard, outside the memory budget |
| **Drop duplicates by id, once a partition has started twice** | Chosen. Every delivered row is a true row of its subtree, whoever sent it. A pull without faults checks nothing |

## What is still quadratic

A builder reads one range per run and shard. In a **first** build that is 28 KB at 2B rows and 6 KB at 10B (calculated, 400 workers). A night is not affected,
because few rows are copied, and they go to few shards. Merging a worker's runs, or pulling eight shards at once into local scratch files, would restore large
reads for one more write and read of every row. Neither is built.
