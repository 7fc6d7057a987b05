# K602: a deletion misses an open import, and a removed file that no version has

Known from the design of deletions.

**Symptom.** The person's rows are back once the import commits, or once the removed file is imported again.

**Cause.** A deletion resolves its filter to the ids of committed rows, and the cluster keeps no filter. The rows of an open import have no ids yet, and the
columns of such a removed file are erased.

**Fix for open imports.** Before it commits, a deletion or correction evaluates its filter on the stored column files of the dataset's open imports, and aborts those with a match.
If one of them has closed meanwhile, the edit is planned again. A file whose bytes the dataset holds does not count, because the commit never appends it. This works at feature level 1.
Rows that are sent after the edit has begun are new rows. So are those of an import that is open during a commit with `replace_by`.

| Option | Verdict |
|---|---|
| Abort every open import | Daily deletions would keep a long import from ever committing |
| Delete the matches at the import's commit | Silently loses the rows of a program that uploads a retake, deletes the person and then commits |
| **Abort only on a match** | Chosen. That program now gets 409, and should use `replace_by` |

**Fix for removed files.** No exact answer exists: it needs either the file's values or the filter, and both must be erased. So each edit marks the removed files that it could not examine
as `removed_before_edit`, which survives an export. A copy of such a file is refused, and the message names `--skip-imported` and `--allow-duplicates`. That includes [a copy with other columns](K1013-removed-file-with-other-columns.md).
Skipping the file instead was rejected: most such files have no matching row, and their import would succeed without them. The mark needs feature level 2.

**Cost.** Each edit reads the column files of the open imports, and gets 503 while one of them has no reachable replica; the message names the import to abort. An import stays aborted if its edit then fails with 503.
In a dataset with daily edits, restoring a removed file needs `--allow-duplicates`, and so does a return to an earlier version of a replaced one.

**Tests.** `FileStateTest.deletionReachesARemovedFileWithoutAVersion`, `deletionReachesAnOpenImport` and `correctionAbortsOnlyTheOpenImportsThatItMatches`. The model of `FileHistoryIT` has the new state.
