# K40: an array without rows made a repeated import duplicate all rows

**Found by** two independent model testers (clients, formats).

**Symptom.** A directory held an array of shape (0, 3) beside other files. After a command was killed between its commit and its output, the
repetition appended every file again. `--skip-imported` always refused the directory, and called the empty file truncated.

**Cause.** `VectorFiles` omitted files by dimension 0, which only empty text and Parquet files have. An empty array stayed in the import but got no
chunk, so the dataset never listed it. The repetition took the missing file for a removed one. `PartialCopyCheck` read its row 0.

**Fix.** Files are omitted by their row count. If no file has rows, the empty arrays remain, so that an empty index or an empty query file works
as before; `--skip-imported` drops those too.

**Cost.** None. The dimension of an omitted array is no longer compared with that of the other files.

**Tests.** `RepeatedImportIT.arrayWithoutRowsDoesNotMakeARepetitionAppend` and `arrayWithoutRowsIsSkipped`.
