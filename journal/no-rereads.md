# Storing a version without rereading it

**Problem.** A night of release 0.4.0 [read 2,600 bytes per row](nights-benchmark.md), for rows of 256. About half of that came after a subtree was built.
A builder also held its rows, and thus one of its two task slots, while it waited for three fsyncs.

| Reread | Bytes per row | Change |
|---|--:|---|
| The index, for two replicas and for loading | 180, measured | The builder keeps a copy on the heap until both are done |
| Row file and cell file, by the preloader | 325, measured | They are written through the page cache if they fit beside the previous version's |
| All three replicas of the input, before the old row files are deleted | 780, calculated | Skipped once the holders confirm the row files of the latest version |

The fsyncs, the replication and the loading now run concurrently and outside the task's memory, and a task reserves its own size instead of half of the pool.

## Measurements

Eight workers with 2 GiB heaps on an idle 32-core machine, 12 million `manifold` rows, no load, three clusters each, alternating. Builds still read the chunks.
The counters ran until 3 s after the commit.

| | Read B/row | CPU ns/row, third build | `shards` phase, s | The same with a disk stall |
|---|--:|--:|---|---|
| Before | 1,902-1,940 | 5,100-7,100 | 4.4, 4.9, 5.1 | 9.4-16.2, in six of nine builds |
| Index from memory, direct writes | 1,720 | | 5.5 | 12.8 and 15.2, in two of three |
| Also through the page cache | 1,395-1,397 | 5,700-6,100 | 3.7, 4.1, 4.2, 4.8 | 10.0 and 12.1, in two of six |

The disk stalls for about 9 s once per 15 GB written, whatever the program does. No read is worth as much as a byte not written.

`run-nights` with 2 million rows, six workers and 768 MiB heaps, once each on a loaded machine, includes the deletion: a night's reads fell from 1,773 to 467 bytes
per row, and a first build's from 879 to 258. Both had 529 written bytes in the first build, and a p99 of 144 and 156 ms during the night.

## Decisions

- **Whole shards overlap, not subtrees.** The first frame of a row file, and the salt of a cell file, depend on every subtree of the shard, and the subtrees share
  a codebook. Writing one subtree while the next is built would take two new formats. It would gain nothing beside three shards in flight, since a shard is no
  larger than the largest subtree.
- **The page cache's budget follows the machine's memory,** divided among the members of one host. Half of the heap was right only for the default heap of
  55%: it left a 128 GiB machine with 15 GiB. On a 4 GiB worker with 5 million rows the previous version fills the budget. Its builds therefore still write directly,
  evict nothing, and preload after the switch.
- **Only older row files give way to newer ones.** The first attempt also released the shard files of release 0.1.0. `MigrationTest` showed that three replicas then
  gave way to one row file, while a chunk's damage went unnoticed.
- **A chunk with deletions is still read,** because restoring it bit for bit takes its deleted rows, which the new row files lack.
- **A confirmation opens each file and compares its size.** Rereading it would cost a third of the check that it replaces. A row file and all three replicas of a chunk must
  now be damaged between two scrubs to lose a row. Before, the retirement of a version would have noticed the chunk.
- **A duplicated task's row file** is covered by the version's own. Each such file used to cost a further read of the input.
- **Standby replicas are still loaded from the disk after the switch,** 112 bytes per row where memory allows. Loading them on receipt would put that work before the commit.
