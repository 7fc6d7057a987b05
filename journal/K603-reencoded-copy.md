# K603: a re-encoded copy of a file without a digest is appended

Known from the design of [identity at the commit](identity-at-commit.md).

**Symptom.** A file that a client or a release before 0.5.0 stored is converted and imported again, with other chunk boundaries. The dataset then has its rows twice.
So it does after a renamed file is loaded with other options and without a fingerprint, which has no test.

**Cause.** The held file has no vector digest, so the commit can compare only its bytes and its chunk checksums.

**Fix.** The stored chunks of the new file are compared with the checksums that the old one has anyway. A row checksum is a sum over rows and their offsets, so the workers that hold the new chunks
compute it for any boundaries. `FileComparer` does that for known files with the same row count and no digest: first for their first chunk, and then for all chunks of a match.
It cuts the columns of a match alike, and records those checksums in the import. The commit then decides by its usual rules, so it skips a copy and refuses other labels.

| Option | Verdict |
|---|---|
| Digest every older chunk once | Reads every dataset, and cannot cover files whose rows are erased, which are those that must not return |
| Refuse the copy in the receiving node | Needs no command, but a directory with one converted file could not be imported |
| **Cut the new file at the old boundaries** | Chosen |

**Cost.** Each commit of files lists the dataset's identities. A new file with the row count of an old one has its first chunk read once more. Neither was measured.
The comparison needs feature level 2; below it, only the command's own selection recognizes such a copy. It misses an original without a digest that is committed between the comparison and the command.
Rows that a program sent without a file name lose their checksums when they are merged, and are then no original.

**Tests.** `FileComparisonIT`. It replaces an expected failure on the catalog alone, which has no rows to read.
