# K61: one file ended every worker

**Found by** independent model testers (formats, stress).

**How it showed.** `--on-workers` with a DuckDB file of 293 MiB, a wide pyarrow file or one large HDF5 chunk ended three of three
workers with a 1 GiB heap, one after the other. In the command, the same shortage was reported as a damaged row group.

**Cause.** A task reserved 24 MiB for its decoder, whatever the file. Hardwood's column readers fetch and decode several pages of
every column ahead. The dispatcher passed the task of a lost worker to the next one, and duplicated it while it was slow.

**Attempts.** The table has the smallest heap in MiB, from a ladder of sizes, in which one process read each file; one run each.
Neither version's column readers can be bounded by their settings.

| File | Before | 1.0.1, `maxOutstanding=1` | 1.1.0, two threads | Page by page | Estimate |
|---|--:|--:|--:|--:|--:|
| pyarrow, list, 100,000 x 768 | 128 | 96 | 256 | 32 | 10 |
| Polars, list, 100,000 x 768 | 384 | 384 | 96 | 32 | 8 |
| DuckDB, list, 1M x 64 | 1,024 | 192 | 384 | 192 | 155 |
| DuckDB, list, 100,000 x 768 | 1,280 | 768 | 2,048 | 640 | 515 |
| pyarrow, 1M rows, 64 columns | 768 | 768 | 640 | 192 | 83 |
| Polars, 200,000 rows, 512 columns | 1,536 | 1,024 | 640 | 640 | 407 |
| pyarrow, 200,000 rows, 768 columns | above 2,048 | above 2,048 | 2,048 | 1,024 | 728 |

**Fix.**

- `ParquetPages` reads one page at a time, and charges its decoded size from its header before anything is allocated. HDF5's
  filters decode into buffers of the chunk's size.
- A worker estimates a file from its footer and the first page headers of each column's largest row group, or from its chunk
  shape, and reserves that in the new pool `decoders`. It refuses with 400 what exceeds the pool, a third of the heap. The cursor
  enforces the same limit on every page, in case the sample was too small.
- The command inspects several files at a time only within a quarter of its heap, and names a shortage as such.
- A label above the limit is refused after one batch, before a whole chunk of long texts is held.
- `WorkerLossLimit` lets a task's running and lost attempts be at most two. A probe before each attempt keeps an earlier crash from counting.
  After two losses the task waits for one of those two workers to restart, and runs only there. It fails with 500, which clients do not retry, after five
  losses, or if neither returns within 10 minutes.
- A footer is refused by its stored length before it is parsed. Several tasks could still parse one each at once, in no pool, so a worker and the command now reserve it first.

**Limits.** The count of losses is in the receiving node's memory. That node avoids the only task of a request and any retried
task, but among many tasks it can be the first to be lost, and the client then repeats its request elsewhere.

**Cost.** Parquet pages are decoded on one thread without prefetching, and a file with hundreds of columns takes about one S3
request per page; the speed was not compared on an idle machine. A file that needs more than a third of a worker's heap is
refused even if it would have fitted. A fatal file restarts the same two workers up to five times in all, and
each Parquet task makes one more read.

**What remains.** The first fix gave 500 at the second loss, even for unrelated crashes. That is still so if both workers stay down for 10 minutes; repeating the command resumes it.
The receiving node then observes exactly what a fatal file causes where nothing restarts a node: `FatalLoadTest.taskEndsAtMostTwoWorkers` and its expected failure differ only in what a third
worker would suffer. A dead worker cannot report the cause, and the kernel ends a process without memory by the same signal as an operator. Status 503 would not do, because the client's
repetition would end two more workers.

**A second attempt.** A page that exceeds the sampled ones now grows the reservation, and its task fails with 503 if the node's total has no room. That closes the known way in which a file within the limit could end a worker.

For the status 500, I tried a prototype of a child process: a JVM that inspects and decodes one pyarrow file of 120,000 x 64 rows, which is one chunk. It sent no rows back. Measured on a busy machine:

| | Seconds per chunk | Resident memory |
|---|--:|--:|
| A new process, three runs | 1.77 to 1.90 | 245 MB |
| The later four of five reads in one process | 0.22 to 0.33 | 319 MB |

With too small a heap the child ended with status 3, so its parent would learn the cause. But a process per task is six times slower. A lasting one per task slot takes about 0.3 GB each outside the pools,
from the page cache of a 4 GiB worker, and the kernel could still choose the worker when memory runs out. It also needs a protocol for rows, columns, S3 keys and the confinement of paths, which the simulation cannot run. I did not finish it.
Telling a reset connection from a silent machine does not help either: a worker that collects garbage without end is silent too. So the status stays, and repeating the command resumes the import.

**Test.** `DecoderMemoryTest`, `SmallHeapIT.refusesAFileWhosePagesExceedTheHeap` and `FatalLoadTest`.
