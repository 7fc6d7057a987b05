# Erasing deleted rows

## Problem

A deleted row is still in its chunk, its column file, and the row, index and cell files of each older version. Boxes, centres and codebooks
derive from it as well. An operator needs to know when all of them are gone, on every node.

## When a chunk is replaced

| Option | Verdict |
|---|---|
| At once, keeping the old chunk for the versions that read it | Two chunks for one id range, an interval of builds for each, and twice the disk space. Nothing is erased earlier, since the old chunk stays |
| **Once no version or build reads the rows** | Chosen. Every remaining reader sees the same live rows in either chunk, so the swap is one catalog command |

Deletions become erasable in revision order, so a chunk can keep its later ones. Their checksums count ids from the chunk's first id, which a
compaction can move, so the worker sums them again.

Builds cache chunk names, so no chunk is replaced while one is running. The repair of a shard can overlap a compaction, and its retries would
have kept the outdated workspace alive for ever; the workspace key now includes a count of compactions.

The worker checks the kept rows against the checksum that the catalog derives for them, and the command checks each reader's row count.
The source may be the partial file of a lost chunk. That matters when the deleted rows are in no row file: the chunk can then never be
restored bit for bit, but its successor can be written.

The reverse case: a successor is lost while the row files of the retired version await their deletion. Their erased rows would fill its gaps
and spoil the checksum, and the collector keeps them while the input is lost. The restorer therefore skips the ids of the dataset's edits.

## Proof that the files are gone

Waiting for the deletion delay proves nothing about a worker that is down, or whose collector waits for a check of the input. Instead, once
no chunk has a row of an edit, the leader asks every member for the owners of its unlisted files. The edit is erased when none is left that
predates that moment and can belong to the dataset. Each node syncs its directory before it replies. Orphaned files and the files that a
running build holds are unlisted too, so they needed no rule.

The name of an emptied file leaves the catalog, but not the Raft log, which is purged by size. That limit is documented, not solved.

## Restored catalogs

Edit files are never deleted while their dataset exists. They hold only ids, and a catalog that lacks one sees it as an orphaned file. Its
name has a hash of the dataset and generation; workers report the highest owner id per hash, which keeps a heartbeat small.

Between the restore and those reports, a node would answer with the deleted rows. Reads therefore wait while the workers without a report
could hold all replicas of a file. One silent zone cannot. A worker that joins later gets a placeholder report, or adding three at once would
stop all queries for seconds.

The restored catalog can also list chunks that a compaction has deleted.

| Option | Verdict |
|---|---|
| Keep replaced chunks until the next backup | Defeats the erasure |
| A receipt file per compaction, replayed in order | Uncommitted receipts cannot be told from committed ones |
| **The dataset's hash and the first id in the successor's name** | Chosen |

For a chunk that the row files cannot restore, the leader takes the newest orphaned successor in its id range, and runs an ordinary compaction
from that source. An uncommitted successor is as good, because it lacks only deleted rows. A chunk without a successor is dropped if the edit
files cover its whole range. Versions that lose a row are retired; the lost history had retired them too. A successor with
[folded corrections](corrections.md#a-restored-catalog-k460) is adopted even if the chunk is intact.
