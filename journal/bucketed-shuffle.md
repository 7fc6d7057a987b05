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
- **Runs stay on the heap** up to a fifth of it. A one-core worker keeps only the rows that leave its row files there; see [pull-calls.md](pull-calls.md#on-300-workers).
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

## Measurements

16M `manifold` rows on eight workers with 2 GiB heaps, on an idle 32-core machine, without queries. Three clusters per variant, alternating, each with a first build and two nights.
The disk stalls for 4 to 14 s in most builds, always in `shards`.

| Shards in flight per worker | Build | Seconds | `scan` | `partition` | Rows moved | Network B/row |
|---|---|---|---|---|---|---|
| **3** | First | 9.6, 9.8, 17.4 | 1.3-1.6 | 2.3-2.6 | all | 301-316 |
| | Night | 6.7, 7.0, 11.4, 14.9, 18.0, 18.6 | 0.9-1.0 | 0.8-1.4 | 6-16% | 45-101 |
| 5 | First | 15.9, 17.8, 22.4 | 1.3-1.4 | 2.2-3.7 | all | 301 |
| | Night | 7.9, 8.0, 13.6, 13.7, 16.8, 21.1 | 0.8-1.1 | 0.9-1.3 | 16-25% | 73-139 |

**The floor is the disk.** A night writes about 8 GB, and its fastest `shards` phase takes 4.8 s: 1.7 GB/s on a device that reaches about 2. Nothing can be written in the 1.8 s before.
A trace showed only half of the cores busy, so I guessed that more shards in flight would help. They did not, and moved twice the rows, presumably because the dispatcher limited a
lagging worker to two and the others then stole its shards. In a CPU profile of a smaller night, writing the three files took 38% of the samples, the pass 12%, the subtrees 8% and the pull under 5%.

## Merging runs

A builder reads one range per run and shard. In a **first** build that is 28 KB at 2B rows and 6 KB at 10B (calculated, 400 workers), or 40 reads per 1,000 rows. A run
then also has fewer than 8 rows per subtree, so its segments span subtrees and a builder drops about a quarter of what it receives. A night is not affected, because few rows are
copied, and they go to few shards.

When its pass ends, a worker therefore merges the runs whose ranges are below 16 KiB, up to 1.5 GiB at a time. It sorts one range of subtrees after the other, so it
reads about twice the square of its run count in pieces. The result is an ordinary run, for which pulls wait as for a sort.

| Measured on one busy core, with small subtree limits on 5M to 6M rows | Processor time |
|---|--:|
| A small direct read with its checksum, from the disk threads with and without merging | 36 µs |
| Merging eight runs, per row | about 550 ns |

The two are equal at 15 reads per 1,000 rows, which gives the threshold. At 10B rows the merge saves about 0.8 µs per row and the surplus bytes, and a disk of 3,000 operations
per second two minutes (all calculated). **No run at that size was made.** My attempt to imitate it with tiny runs failed: three workers then have 160 runs each, the
merge's own reads are as many as those that it saves, and that worker took 15% more processor time. A merge therefore needs eight shards per run; a worker at 10B rows has a thousand.

| Rejected | Reason |
|---|---|
| Pulling several shards at once into local scratch files | It also saves calls, but the rule of exactly once would have to hold across tasks |
| Interleaving the encoded segments without decoding them | The segments would still span subtrees |
| Larger runs | The heap allows twice the size at most |

Each builder still calls each worker once per shard.

## One pipeline

Local and cluster builds share `UpperTreeDriver`, `RowSegments`, `ShardRows` and `ShardFileWriter`. A shard's rows lie in one block, as they did in local builds, and a worker now
passes it to its next shard. That removed the zeroing of new blocks, 45 of about 4,200 ns per row. I expected young collections to shrink as well, but they copy the loaded
indexes, and `-XX:MaxTenuringThreshold` of 0 or 1 only moved that time to the marking.

A local build keeps its own spill, one file per shard. It knows its shards before it spills, whereas runs from each of 32 threads would be 32 times smaller than its batches.

## Attributes

The pass restored every row's attributes from the old index, for their checksum and for the few rows that it copies. It now takes the checksum from the manifest, subtracts that of the dead rows, and
restores only the copied rows. The index writer no longer copies payloads with its leaves. In a profile of a night with four attributes, these steps were 206 and 35 of
5,490 ns per row, and all work on attributes about 790, with their 25 network bytes. That gives 1.17x before and 1.11x after (calculated from that profile; not timed again).
