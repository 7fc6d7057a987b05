# One state per imported file

## Problem

Whether an import may repeat a file was spread over three records: `removedFiles`, `editedFiles` and the row counts of merged files. The catalog records
edits by chunk, so a merged file forgot its corrections ([K707](K707-merged-correction.md)). A removed or emptied file looked present, so its messages were
false and their advice had no effect ([K714](K714-advice-for-edited-files.md)).

## Decision

`FileStates` derives one `FileState`, which the listing of identities, the commit, the command's messages, `remove-file` and exports all use.

| State | A copy is | Its vectors with other columns are |
|---|---|---|
| `present`, `corrected`, `partly_deleted` | Skipped | Refused |
| `removed_after_correction` | Skipped | Appended, if they are [exactly the corrected values](K1023-corrected-copy-with-more-columns.md) |
| `deleted` | Skipped | Refused |
| `removed` | Appended | Appended |

The command skips a file with the bytes of one without rows, whatever its options ([K891](K891-edited-file-blocks-directory.md)).

Edit files keep the ids of their rows for as long as the dataset exists, so they tell which merged file an edit concerns. A command cannot read them,
so the receiving node checks first. That is safe, because a file is split off before it is replaced or removed, and from then on the catalog records each of its edits.
Only two facts must be stored, in `DatasetEdits.recordedStates`: that a removed file was only corrected, and that a file was corrected before its export.

| Option | Verdict |
|---|---|
| A flag in each merged record, set by the correction | Needs feature level 2, and misses every correction that 0.5.0 has made |
| Compare the column checksum at the split | A file of several chunks becomes one, whose checksum differs without any edit |
| Never merge a corrected file, and split before each correction | One correction of many files would undo all merging, and get 503 during an export |
| **Derive it from the edit files** | Chosen. It works at level 1, and for data of 0.5.0 |

**Cost.** Listing the identities, and committing files, reads each edit file with a correction in the id range of a file that has no record of its own.
That was not measured. An unreadable edit file counts as a correction of its whole range, so that imports and removals still work.
A manifest with a state has format 2, which 0.5.0 refuses. At level 1 the text of a recorded refusal can differ between nodes of the two releases.

## Later changes

[K602](K602-deletion-misses-rows.md) added the state `removed_before_edit`, in which a copy is refused. [K603](K603-reencoded-copy.md) and [K610](K610-linear-vector-digest.md) read the rows where the digests cannot decide.

## Tests

`FileHistoryIT` applies random imports, repetitions, replacements, removals, corrections and deletions with the command, while the leader merges and erases.
It checks each message against a model, follows its advice, and ends with an export and a restore. Ten histories of 120 steps passed; CI runs one.
`FileStateTest` fixes the order of merge, edit, split and export in the simulation.
