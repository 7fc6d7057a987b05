# Merging edit files

## Problem

Each deletion or correction added a replicated file, a catalog entry, and an entry in each of its chunks, for good if a version was pinned. A worker's first
query fetched every file since its version, and each commit copied the list.

## What can be merged

Readers see a dataset at the revision of a version or a build, or at the current one. Acknowledged edits between two such revisions are equivalent to one, and their
chunk summaries add up. The leader merges them once they are older than the query timeout. A late request that names a revision within a merge gets a retryable error.

| Option | Verdict |
|---|---|
| Merge only erased edits | A pinned version keeps the others for years |
| One file for all edits, rewritten each time | Quadratic writes |
| **Runs between readers, from 16 files on, by size** | Chosen. A file is rewritten once the later ones have a quarter of its size, up to 8 MiB |

A run ends before an edit that a compaction is about to apply. Otherwise a chunk could have applied part of a merged edit, and the repair of a lost chunk
would no longer know which ids are its gaps.

## Sections

A union of the ids would be smallest. But a restored catalog lists files that a merge has deleted, and `--discard` must then serve exactly those edits. So a merged file keeps each
edit as a section with its revision, at about 45 bytes (calculated). `recover-deletions` first writes the listed files again from those sections. They also let a client poll
an old revision for its row count. Workers cache only the union, and a tree of the corrections, whose lookup is logarithmic.

The price is that a merge after the backup looks like a lost deletion, so the operator must decide although nothing was lost.

## Orphaned files that are not lost edits

The first design took every orphaned edit file for a part of the lost history. But a worker also marks the files that were replaced or abandoned before the
backup: a replaced one stays for 60 s, and on a stopped worker for longer. `LostDeletionTest` showed three wrong answers after a recovery that lost no commit:

| Orphaned file | Result | Rule now |
|---|---|---|
| One input of a later merge | It replaced the merged file. With `--discard`, a query had 1,043 hits instead of 278 (simulated) | Only a newer file with all its sections replaces a listed one |
| The first file of a rewritten correction | `--apply` repeated it, and undid a later correction | A section whose origin a listed file has is not lost |
| An outdated attempt of a correction | The same | A correction that began before the last listed one is not lost, since it cannot have committed after it |

The decision therefore reads the listed files too. An uncommitted attempt of a deletion, or of a correction after the last listed one, still counts as lost.

## A running request

A request names edit files from the catalog at its start, and a node looked those names up in its current one. An independent run with one correction per second therefore
saw 7 of about 8,000 reads fail with 503 on healthy nodes. Each node now remembers the replicas of a replaced file for the 60 s that they stay on the disks.

## Measurements

In the run of [corrections](corrections.md#measurements), the 100 edit files were one file on the disks 141 s after the last edit. A filtered query took a median of
23 ms before the edits, 18 ms after them and 16 ms after the merge. That shows the warm-up and a falling load, not a gain. Years of edits were not measured.
