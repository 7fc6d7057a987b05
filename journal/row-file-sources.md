# Reading rows from the previous version's row files

## Problem

A nightly build read all chunks, sorted every row, and sent almost all of them to another worker. The previous version's row files
already hold 99.5% of these rows, clustered, and mostly on the worker that will build them again. But a row file has one copy, is not
in the catalog, can hold rows that were deleted since, and disappears with its version. Chunks have three replicas, and all of the
build's failover rested on that.

## Design

The catalog records a build's `BuildSources`: one version, the worker that has each of its row files, and a list of losses. Every node
derives the same partitions from that record and the version's manifest, so a request carries only the *generation*, which is the length of
that list. A partition index means the same rows in every generation and under every leader. The workers' memory of finished
partitions and shards therefore survives each replacement.

| Rows | Partition | Who can read it |
|---|---|---|
| Of a usable row file | A slice of at most 32 MiB, without the rows that are no longer live | Its holder |
| Of files that the version lacks | A slice of a chunk | Three replicas |
| Of lost row files | A slice of an older chunk, filtered by the version's upper tree | Three replicas |

A row file's partitions have no second replica. Callers report failed and late calls, and [the leader decides](K400-replacement-cascade.md#the-leader-decides) on a loss.
During the pass, it then repeats the pass, and only the replacements take time. Afterwards, a builder that needs a lost file keeps the rows
that it has, and pulls the replacements. The dispatcher sees no failure, for which it would move the
queued shards of healthy workers away from their rows.

The pass sums the import's checksum for each row, which needs the row's chunk. A table of 16 buckets per chunk finds it without a
binary search. If the sum differs, all row files are replaced. The commit compares the shards with that sum, as before.

A row file in the page cache is read from there, into a direct buffer of 256 KiB. With a heap buffer the JDK copies each byte once more: verifying
and decoding a cached row of dimension 64 took 37-49 ns of processor time instead of 31-36 (medians of three alternating runs, measured).

## Recomputing lost rows: routing against ids

The rows of a lost shard are spread evenly over all chunks. Either the index supplies their ids and the chunks are read selectively, or the
chunks are scanned and each row descends the old upper tree. Measured on one thread with direct I/O, on 4M `manifold` rows of dimension 64
and an upper tree of three levels and 31,869 subtrees, which is that of about 10B rows. The figures are nanoseconds per row *of the
input*, the range of three runs on a busy machine. Reads by id were issued one at a time, and joined across gaps of one page.

| Lost share | Routing: wall | CPU | By id: wall | CPU |
|---|--:|--:|--:|--:|
| None (the scan alone) | 97-142 | 32-59 | | |
| 0.25%, one worker of 400 | 181-258 | 113-146 | 206-232 | 117-119 |
| 5% | 295-341 | 211-232 | 1,505-1,792 | 761-844 |
| 12.5% | 280-353 | 194-235 | 914-1,030 | 462-522 |
| 33% | 368-405 | 264-297 | 198-379 | 103-123 |

We expected ids to win by far for one worker of 400. They only tie, because a read costs about 47 µs of processor time here, and routing
stops at the first level from which no lost subtree can be reached. At 5% routing is five times as fast. At a third, the reads by id merge
into a scan and save the descent, about 0.8 s for a worker's 5M rows. That figure omits sending each lost shard's ids to every worker, which takes
1,333 shards times 267 calls at 2B rows, and needs a surviving index. Routing needs no message, so it is the only method.

## What a build no longer notices

A build used to read one replica of every chunk, and so found a lost one within a night. It now reads only the sample, and the scrubber
finds damage: it rereads every replica each six hours, also while builds queue. A test that deletes all replicas of a chunk showed the
gap, because its build committed and nothing started the repair. A deleted file needs no read to be found, so each worker now compares its chunks
with its directory when it is asked for its row files.

## The cost of a loss

`benchmarks/measure-worker-loss --rows 8000000` on 32 cores, with 21 workers in three zones and no queries. Workers are killed after half
the time of the preceding build. Seconds in three alternating runs, measured:

| Build | 0.4.0 | From row files |
|---|--:|--:|
| First | 9.4, 9.5, 8.9 | 8.9, 8.4, 8.6 |
| No fault | 5.7, 5.1, 11.3 | 4.9, 8.8, 9.4 |
| One worker (5%) killed | 13.4, 13.0, 6.3 | 3.1, 8.0, 5.5 |
| One zone killed | 6.5, 6.3, 9.7 | 12.8, 12.1, and one build that ended before the kill |

This disk stalls for up to 9 s about once per 15 GB written, which exceeds the differences.

The same on tmpfs, with 12M rows and the kill after a fifth of the time, at `ea55df69`. The first two runs had contention on the host. The stalls were the cause: a loss
adds 0.4 to 0.5 s for one worker and 0.9 to 1.4 s for a zone, and each build is faster than that of 0.4.0 in the same round.

| Build | 0.4.0 | From row files |
|---|--:|--:|
| First | 10.1, 8.1, 6.0 | 6.6, 6.7, 5.9 |
| No fault | 7.1, 4.3, 3.4 | 3.1, 2.9, 2.6 |
| One worker (5%) killed | 9.0, 4.3, 3.5 | 3.6, 3.3, 3.1 |
| One zone killed | 5.2, 4.4, 4.3 | 4.5, 4.1, 3.5 |

In 0.4.0, a lost worker added 1.9, 0 and 0.1 s. The *added* time is thus larger now in two of three runs, because every worker scans its chunks.

With one of six disks at 5 MB/s, a rebuild of 3M rows took 10 s, and 8 s with that worker dead (measured once, on a busy machine). In the simulation
that took up to three minutes if the slow worker happened to train the root. Duplicating a task without siblings fixed that.

## Options that were rejected

- **A substitute reads the same partition by id from the chunks' holders,** as a refill does. The partition list would never change. But this is the
  column "by id" with every row crossing the network once more, and the work lands on the two other index replicas instead of on all workers.
- **One set of replacements for all losses so far.** This was the first version, so that a failover would repeat one scan instead of several. Each loss then
  discarded the running scan; see [K400](K400-replacement-cascade.md). Since failures come in groups, the leader asks every holder before it starts a scan.
- **Repeating the pass on the leader after a late loss too,** and then the interrupted shard tasks. This was the first version. Shards that needed
  nothing from the lost worker waited for the scan as well, and the dispatcher duplicated them: losing 2 of 40 workers took 421 tasks for 371 shards (simulated).
- **Labels from column files, for an index of format 1.** Each row file would need a part of every column file, so the calls grow with the
  square of the rows. The first labelled build after the upgrade reads the chunks instead, once.
- **Keeping the plan in the leader's memory.** A new leader would number the replacements differently from what the workers remember.
- **Delaying the retirement of the version.** Only the garbage collector honours the record, so retention and rollback keep their meaning.

The chunks are read instead of a version if over half of its rows are lost, or no longer live. That threshold is a guess.
