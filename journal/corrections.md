# Correcting labels and attributes

## Problem

A misspelled person could be corrected only by replacing the rows, which changed their ids and hid them until the next build. Values exist in the column
files, in the frames of every version, and in the cached unindexed rows. Versions must not change, because repair rebuilds them bit for bit.

## Options

| Option | Verdict |
|---|---|
| Rewrite the column file at once | Filters read the index, and the repair of a version needs the old values |
| One (id, column, value) per row, as first planned | A request sets constants, so that repeats a value up to 16 million times |
| **A set of ids and one row of values, in an edit file** | Chosen. Replication, acknowledgement and erasure are those of a deletion |

## Readers

A filter is a tree of conditions. `CorrectedRows` lets the table evaluate each condition as before, and then sets or clears the bits of the corrected rows.
No segment range can prune such a row, and the frames needed no change. A shard resolves its corrections in the pass that computes its deletion mask.

A chunk lists the corrections that its column file lacks, and a reader applies only those. Applying one edit file to all chunks is wrong: if a chunk has
folded two corrections and another chunk still needs the first, that one would override the second. A build that takes payloads from an older
index applies all edits since that version instead.

Cached unindexed rows are loaded again after a correction in their id range. An overlay would need values that a compaction has removed from the edit file by then.

## Concurrent edits

A deletion's commit was conditional on the live counts of its chunks, which a correction leaves unchanged. It would have deleted rows that an earlier
revision had given to another person. Every edit is now also conditional on there being no later correction. The repetition filters only the corrected chunks.

## Erasure

The compaction folds a correction once no version or build predates it. It rewrites the row file too, which is wasteful for one label, but keeps one kind of
successor for a restored catalog to find.

Unlike ids, the values in an edit file identify a person, who may be deleted later. The leader therefore [rewrites](edit-merging.md) a file once one of its chunks
is replaced, and releases no later erasure before that. The first design compared the number of chunks that list the file. Splitting a merged chunk raises that
number and would have hidden a later fall, so it is a hash of their names.

## Limits

Rows without labels cannot get one, since a version states whether it has labels. Two cases after a restored catalog are not handled, and not tested (K460): a folded
correction of a chunk that had no column file, and a backup that is restored between a fold and the rewriting of its edit file.

## Measurements

500,000 rows of dimension 4 in one version; one coordinator, three workers and the Python client on three cores. In one run of 50 each, correcting 100 rows took
a median of 93 ms and at most 383 ms, and deleting 100 rows 103 ms and 230 ms.

## A failure

`UpdateTest` found that a filtered scan got 404 if a compaction replaced a column file meanwhile. That also held for deletions. It is now a retryable error.
