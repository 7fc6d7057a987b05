# Restoring lost input, and never deleting a last copy

## Problem

A version of 0.1.0 held three copies of its rows. Since [version-layout](version-layout.md) it holds one, in row files that
the garbage collector treated as a cache. Once every replica of a chunk is damaged, they are the last copies. 835d8b6 had two
guards: repair dropped no replica of an index file while a chunk was reported missing, and the upgrade checksummed the input
first. An independent check got past the first in two ways: the damaged holders restarted and forgot the damage, or a builder was
removed, which bypasses the planner. Tests for the same kind found more. All cases of `LostChunkTest` fail at 835d8b6:

- A drain or the retirement of a version deleted row files while the damage had not been read yet.
- A returning worker deleted the only intact copy of a chunk or label file, because three corrupt replicas counted as present.

Both guards trusted heartbeats, which say only that no read has failed so far.

## Options

| Option | Cost | Result |
|---|---|---|
| Another guard for each command that drops a reference | None at run time | Not built. A command cannot read a disk, so unknown damage passes every one |
| Restore lost chunks, and rely on the scrubber to find them | None | Not enough: a scrub comes every 6 hours, a deletion after 60 s |
| Each worker has the input checksummed before it deletes | One read of the input per worker, since a shard has rows of nearly every chunk | Not built: 400 times 512 GB per night (extrapolated) |
| The leader batches those checks | One read of the input per retirement or drain | Chosen |

The check sits where files are deleted, in `GarbageCollector`, so it covers every cause, including future ones. It starts when
the deletion is due. A result cached from the start of the 60 s delay would be cheaper during a drain, but would miss damage within it.

For a chunk that cannot be completed, a format with ids and rows was not needed. No import accepts NaN, so a chunk file with NaN for
the missing rows does the job, and the existing code reads, replicates and scrubs it. The catalog may replace such a file by one with
fewer rows, for instance during a partition. That is safe, because the replaced file passes the same check before it is deleted.

## Measurements

One run on a shared 32-core machine: 6 workers, 8 million rows of 64 dimensions (2.06 GB in 66 chunks), stored by 835d8b6.

| Step | Measured |
|---|---|
| One chunk deleted: from the start of `verify` to three identical replicas | 9.7 s |
| The same for 20 chunks of 31 MB, on warm JVMs | 9.3 s, with 4.3 s between the first and the last restoration |
| Retiring a version: bytes read by all nodes | 2,056 MB, which is one replica of each chunk |
| Retiring a version: processor time of all nodes | 4.8 s in 10 s, against 2.4 s in the idle 12 s before |
| Retiring a version: until the row files are gone | 67 s, of which 60 s are the deletion delay |

Simulated: seeds 1 to 1,998 pass, in which the new fault `CHUNK_LOSS` destroys 814 chunks.

## What failed

- The first design gated only the deletion. A drain would still have reached `blob_count` 0 a minute earlier, and the operator
  erases the disk then. The count now includes the files that no check has released. Counting only the unlisted ones still
  showed 0 between the command that dropped the last replica and the next heartbeat.
- A build failed once a silent worker had been waited for during the repair delay. Three of 998 seeds dropped a build whose rows
  were on a worker that came back. A build now waits until that worker is removed, as it does for unreachable input.
- A build failed on the result of an attempt that was a few seconds old, although a disk had been restored in between. It now
  needs an attempt that started after the build did.
- Reading every row after the first build exposed an older fault in two seeds. With the total budget exhausted, the pool
  `query_messages` refused the measurements of the very search that it held. Admitting 1 MiB unconditionally was too little,
  because one request has that size. With four clients on the survivor of three workers (3M rows of `manifold`, heaps of 256 and
  512 MiB, one run each), 16 of 1,136 queries were refused; with 4 MiB, none of 2,066 (measured).
- A drain kept the builder's row files but dropped its index replicas, so queries got 503 until a lost chunk was restored. The
  planner now keeps those replicas until the chunk is back or an attempt has missed rows.
- `MigrationTest` and `VerifyTest` drew a random plan but needed row files. They now ask for them.

## What remains

- Damage in the seconds between a check and the deletion is not seen.
- Each lost chunk scans the id columns once, so the time grows with the product of lost chunks and rows.
- Leaves of duplicates hold exact values in the index files. Those are not used as a source.
- A row file whose index file has lost every copy has no ids. It is kept, but its rows count as missing.

## The resulting rules

Before a worker deletes a row file or a surplus copy of input, the replicas of each input file concerned are checksummed, and damaged ones are
replaced. The file stays while no replica can be checked, as without a leader. Chunks without deleted rows are not read if workers that are not draining confirm all row files of a
latest version that has their rows. A nightly rebuild thus reads no old chunk, and the scrubber finds their damage.

A chunk is lost once every replica is damaged, absent or on a removed worker. A worker then collects its rows from the row files of all
versions, retired ones included, and from the intact blocks of damaged replicas.

| Rows found | Result | What to do |
|---|---|---|
| All | The chunk is checked against its checksums from the import and replicated | Nothing |
| Some, while a worker is down | As below, but builds wait and name the worker | Start it, or `node remove` it |
| Some or none | They are replicated as a partial chunk, and drains continue. Queries that need a missing row get 503. Builds fail | `node add` and start a removed worker, or restore a disk that has the rows. Or remove the file with those ids and import it again |

`gngtree verify` and the build's error give the number of missing rows and their first 100 ranges of ids. The worker that writes the
partial chunk logs all of them. A `verify` that finds a lost chunk reports it even if it is restored at once, so run it again.

A row file takes its ids from its index file. If that has no intact copy, a damaged one on the same worker suffices as long as its nodes, ids and
summary are readable. Otherwise it uses its own copy of the ids. If that is damaged too, or a release before 0.4.0 started the build, the row file is
kept while a chunk is lost, and blocks a drain.

A label file whose three replicas are damaged or unreadable at different positions is restored by a majority vote on each readable byte. If that fails, its damaged
copies are kept and block a drain.
