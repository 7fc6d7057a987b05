# K1023: a re-encoded copy of a corrected and removed file restored the old values

**Found by** a model's reading of [K1013](K1013-removed-file-with-other-columns.md), and reproduced in the simulation only.

**Symptom.** A file's rows are corrected, the file is removed, and the dataset gains an attribute that the file has too. A copy with other bytes was then appended as its corrected version, with the old values.

**Cause.** Another column digest counted as evidence of a correction, but the digest depends on the columns with which a file is read.

**First fix.** A commit that added a column recorded the last file id before it, and a file up to that id accepted no corrected version. That took a missing record for evidence of equal columns.
It missed a column that was added before `finalize-upgrade` or an export. It also missed a file or a copy that was read with only some of the schema's columns, which needs no schema change at all. The simulation showed all four cases.

**Fix.** Acceptance now needs a record. `FileColumnKeys` has the columns of the latest imported files, and the id from which all files were read with exactly those. The removed file must be among them, and its copy must have the same columns.
Anything else is refused. The state `removed_after_correction` needs feature level 2, and so does this record.

| Option | Verdict |
|---|---|
| Never accept a corrected version | Simplest, but the manual and [K714](K714-advice-for-edited-files.md) promise that path |
| The columns in each file's identity | Exact, but changes the API, the merged records and the manifest, and older files still have none |
| A digest for each prefix of the schema | Up to 32 digests per row, and misses other subsets |

**Cost.** The corrected version needs `--allow-duplicates`, which the refusal names, if a later file had other columns, or if the file predates `finalize-upgrade` or the export from which the dataset was restored.

**Limit.** The old values are erased, so nothing checks that the user's changes to the file are the corrections.

**Tests.** `ReturningFileTest`: `copyThatIsReadWithAnotherAttributeIsNoCorrectedVersion`, `copyIsNoCorrectedVersionIfAnUpgradeOrAnExportHidesTheColumnsOfTheFile` and `onlyACopyWithTheColumnsOfTheFileIsItsCorrectedVersion`.
