# Deleting rows

## Problem

An order to remove one person could not be obeyed. After `remove-file` the person still matched until the next build, and stayed readable
in the older version. Lowering the retention erased them, and with them a version that another case relied on.

Versions must not change, because repair rebuilds them bit for bit. So a deletion has to be applied on top of every version, by every node,
also without a leader.

## Where the deleted rows are recorded

| Option | Verdict |
|---|---|
| The filter, in the catalog | Stores the very name that must be erased, and would match later imports |
| The ids, in the catalog | Atomic and needs no fetch, but 2% of 2 billion scattered ids are 80 MB (calculated) in a log whose entries hold 4 MB. A restored catalog would also lose them without a trace |
| Rewriting the chunks at once | 100 MB written per chunk, and older versions lose their input |
| **An edit file per deletion, and a summary per chunk in the catalog** | Chosen |

The file is a Roaring bitmap. Runs of 64-bit ids would have been 30 lines without a library, but take 16 bytes per scattered id instead of 2,
on every worker. An empty import owns the file until the commit, which supplies collection after a crash without new code.

The summary (`ChunkDeletion`) has the count, the rows' share of the chunk's checksum, and the remaining id range. With it the catalog alone
yields a build's row count, expected checksum and root id range. `SnapshotChunks` hands out each chunk with only the deletions of the wanted
revision, so builds, scans, verification and the repair of an old version needed no rule of their own: `ChunkReader` counts live rows only.
The price is that a deletion must read the matching rows, and so needs a replica of their chunk.

## Concurrent changes

The filter is resolved before the commit. The commit is conditional on the live count of each touched chunk; otherwise two deletions of one
row would subtract its checksum twice. A conflict repeats the cheap second step, and filters only chunks that are new.

Making the commit conditional on the whole revision would give "exactly the rows that match at the previous revision", but a steady stream of
enrolments could starve it. A deletion therefore covers the imports acknowledged before it, and may miss a concurrent one.

A conflict is a return value, not an error. A 409 would be recorded as the final refusal of the request, and a 503 makes the caller search
for another leader for 8 s.

A deletion without a match still takes a revision. Its idempotency key must stop a delayed duplicate from deleting later rows, the key stores
one number, and the client polls by that number.

## Masks

A worker keeps one mask per shard and edit revision. The next one starts from the previous mask and tests each id against the new edit only,
which two comparisons reject for nearly all rows. Masks are computed by the first search that needs them, not before the acknowledgement:
that would triple the work for replicas that never answer.

The snapshot key first made a worker refuse a search whose edit it lacked. In the milliseconds after a commit that is true of all three
replicas, so the worker now fetches the catalog instead.

Skipping the edits that no chunk refers to any longer looked safe, and is not: a query that started on a version just before its retirement
would return the rows.

## When a deletion is complete

The leader has every member apply the revision. With a majority of the workers and all others, it commits the acknowledgement. Without the
others it waits 132 s after the majority: a lease of 120 s, on a leader clock that may be 10% fast. The acknowledgement is in the catalog,
because a status that only the leader remembered would fall back to `pending` after an election.

A repeated deletion matches nothing, yet stays `pending` while the first one is. Otherwise a client that retries without a key would be told
too early that the rows are gone.

## Repeated imports

`editedFiles` keeps the identity of each file with deleted rows as it was imported. The first design marked such a file as removed once it was
empty or removed. The command would then have uploaded the erased person every night, for the commit to skip. It now counts as held for good,
under no name, so its path is free for other contents.

## Replacing by a key

`--replace-by` is an import's commit and a deletion in one command. Here the commit is conditional on the whole revision: two enrolments of
one person must not both survive, and which files are skipped depends on the same state. The receiving node predicts the appended files with
the commit's own rule, and the command repeats that prediction, so a skipped file deletes nothing and a late chunk is not missed.

With `--replace` as well, the commit drops a replaced file at once if no build reads it. The deletion at first recorded only the files that
remained, so a copy of the old file restored the deleted rows. It now also records the matched files of the catalog before the command.

## Measurements

Three coordinators and four workers shared 8 cores of a busy machine. The rows had 4 dimensions and two string attributes. Times are the
Python client's, until `complete`; each series has 20 deletions.

| Case | Median | Maximum |
|---|---|---|
| 100 consecutive rows of 20 million, without a version, during the compactions of earlier ones | 0.24 s | 0.83 s, the first |
| About 100 scattered rows of the same dataset | 0.31 s | 0.57 s |
| The first query after a deletion, on a version of 8 million rows | 35 ms | 90 ms |

Deleting a scattered 2% of that version took 0.73 s. A batch of 2,000 queries took a median of 141 ms before any deletion and 131 ms afterwards,
which is within the noise. Most of a deletion's work is expected to be the scan of the filter's column, which grows with the rows per worker.
