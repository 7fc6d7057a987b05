# Export and restore

## Problem

A catalog backup needs the workers' disks, so a lab had no copy of its rows outside the cluster, and no way to move a dataset. Importing the
original files again renumbers the rows and revives the deleted ones. Users hold ids, and training samples hash them.

## The snapshot

| Option | Verdict |
|---|---|
| No state: each request names the revision, and fails once a compaction has erased one of its rows | A dataset without versions is compacted 2 s after each deletion, so a long export would never finish |
| A reader like a version, with chunks replaced beside it | The part list would change under the client as chunks are merged |
| **An import without chunks, and a pin in the dataset** | Chosen. Imports and builds share their ids, so `isInputOf` selects the files. Listing, aborting and expiry existed |

No chunk is replaced while a pin exists, so every node derives the same parts and bytes, and any request can be repeated anywhere. The price
is that an abandoned export delays an erasure. An import's 2 minutes are too short for four parts on a slow link, and its 6 hours too long, hence 15 minutes.

## Parquet

Hardwood has no writer. `parquet-hadoop` needs Hadoop's classes and takes one call per value; it was not tried. The encoder uses only Apache's
metadata structures. Plain, uncompressed pages make the vectors of a page one bulk copy, and repetition levels cost 4 bytes per row at dimension 64.

The restore does not use the import's reader either. That one converts every value through a double, starts a thread per file, which the simulation cannot
schedule, and turns a null label into a refusal. A part is checked against its SHA-256 first, so a decoder of 130 lines for our own layout suffices.

Readers need one schema for all parts, but a chunk has only the columns of its import. The footer therefore says which were stored. Otherwise a restored
column file would gain null columns and another checksum, and a nightly import would call its file relabelled.

## The restore

It is an import with given ids, so admission, replication, the check before the commit and the cleanup are shared. The manifest enters the catalog in batches:
one command would have limited a restorable dataset to about 15,000 files (calculated).

The manifest has each file's identity as it was imported. A file whose restored chunks differ from that has had rows deleted, and becomes an `EditedFile` again.
A flag in the manifest would have needed the history of `editedFiles`, which changes during the export.

File ids are renumbered, because they must continue those of a deleted dataset of the same name. Row ids cannot be, so a restore refuses an existing dataset.

## Measurements

One million real rows of dimension 64; one coordinator and three workers, which shared three cores with the client on a machine with a load average of
about 30. Seconds include the command's start. Each round ran every operation in turn. The first of four rounds was a warm-up, which overlapped a compilation.

| Input | Route | Import | Export | Restore |
|---|---|---|---|---|
| `.fbin` | Command | 5.3, 4.6, 5.7 | 4.3, 4.2, 5.4 | 5.1, 3.9, 4.1 |
| | Workers | 5.2, 4.7, 4.6 | 2.5, 2.2, 2.1 | 3.4, 3.5, 3.3 |
| | Python | | 1.9, 1.3, 1.5 | 3.6, 2.0, 2.6 |
| Parquet with a label and two attributes | Command | 13.4, 11.1, 9.2 | 6.0, 5.0, 4.5 | 5.9, 5.4, 4.7 |
| | Workers | 11.0, 12.7, 10.3 | 1.7, 2.3, 1.9 | 3.5, 3.9, 4.2 |
| | Python | | 1.9, 2.1, 1.6 | 2.9, 3.6, 2.7 |

S3 was tested, not timed. pyarrow read the same vectors, and DuckDB 1.5.1 the same count, sum and sampled values.

19.4 million rows with two attributes, 5.3 GB, on one worker and eight shared cores. The import reads the export's Parquet files. Restores and imports alternated, at a load of 60 to 110 in the
first two rounds and of 350 in the third. The command's exports ran at 330, and those of the workers at 57 to 82.

| Seconds | Import | Export | Restore |
|---|---|---|---|
| Command | 51, 46, 88 | 20, 22, 20 | 22, 23, 36 |
| Workers | 28, 28, 34 | 10, 15, 12 | 14, 11, 17 |

The command's export first took 50 and 79 s, with 60 CPU seconds. The launcher ran it with C1 only, which lacks the SHA-256 intrinsic; that also explains its lag behind Python above. With the
optimizing compiler it takes 12 to 19 CPU seconds. One such run took 52 s, while a fault test ran on half of its cores. An import of `.fbin` files was not timed at this size.

## Under faults

`DeletionFaultTest` simulates exports and restores beside edits and random faults. On real processes, `ExportClient` exports the dataset whose rows are being deleted and corrected, restores it, and builds and
reads the copy. `EXPORTED_ROWS` compares each copy with the rows of its export's revision. The first run had 73 cases, two kills of the leader and a worker, two power losses, and no violation.
`ExportCheckTest` falsifies a history in nine ways, and the planted bug `export-omits-corrections` was caught on its first run, with 7 violations.

## A failure

The simulation found a download that failed with 404: the node took its catalog before it had caught up with the export, and so lacked the chunk.
