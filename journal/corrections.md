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

## A restored catalog (K460)

The first design replaced a listed chunk by its orphaned successor only if a file of the chunk was lost, and inferred from the rewritten edit files what
that successor had folded. `LostDeletionTest` showed three failures, of which the last was not predicted:

| Case | Result |
|---|---|
| The chunk had no column file, and the row files restored it | The correction was lost |
| The restore came between the fold and the rewriting of the edit file | A listed correction overrode a later, folded one, and a version with the old values stayed |
| A stopped worker had kept the old files | The correction was lost |

| Option | Verdict |
|---|---|
| Keep the values in the edit file until the next backup | Defeats the erasure |
| Also replace the chunks whose values have left an edit file | Misses the second case, since the files are rewritten 70 s after the fold at the earliest |
| The leader replaces such chunks in the background | Reads resume at the decision, and would have the old values until then |
| **A successor's name states its last folded revision, and `recover-deletions` adopts each one with a higher revision** | Chosen |

Revisions jump at a recovery, so they order the folds of all histories. The rewriter applies to each source only the listed corrections above that revision, and
the rows that no successor spans come from the chunk itself. Versions that predate the fold are retired. So is every build since the recovery that read the chunk,
since its revision says nothing about the lost values. A folded correction thus survives `--discard`, as an erasure does.

Until the decision, no chunk is compacted, merged or split, because a new chunk would hide the successor, and `orphan purge` keeps the successors. A chunk is never
recovered from an older file, which would undo the erasures since.

That rule adopted too much. An independent run recovered from the leader's log, which lost no commit, and `--discard` retired every version: a compaction had
written a successor and never committed it. A chunk is now replaced only if the catalog lacks the folded revision, or if a listed edit file has lost the values for
its rows. Otherwise every reader has the corrections already.

## Limits

Rows without labels cannot get one, since a version states whether it has labels. A restored catalog withholds removed rows whose corrected values are erased ([K520](K520-removed-corrected-rows.md)).

## Measurements

500,000 rows of dimension 4 in one version; one coordinator, three workers and the Python client on three cores. In one run of 50 each, correcting 100 rows took
a median of 93 ms and at most 383 ms, and deleting 100 rows 103 ms and 230 ms.

## A failure

`UpdateTest` found that a filtered scan got 404 if a compaction replaced a column file meanwhile. That also held for deletions. It is now a retryable error.
