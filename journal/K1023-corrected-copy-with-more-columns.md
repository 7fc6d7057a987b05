# K1023: a re-encoded copy of a corrected and removed file restored the old values

**Found by** a model's reading of [K1013](K1013-removed-file-with-other-columns.md), and reproduced in the simulation only.

**Symptom.** A file's rows are corrected, the file is removed, and the dataset gains an attribute that the file has too. A copy with other bytes was then appended as its corrected version, with the old values.

**Cause.** Another column digest counted as evidence of a correction, but the digest depends on the columns with which a file is read.

**First fix.** A commit that added a column recorded the last file id before it, and a file up to that id accepted no corrected version. That took a missing record for evidence of equal columns.
It missed a column that was added before `finalize-upgrade` or an export. It also missed a file or a copy that was read with only some of the schema's columns, which needs no schema change at all. The simulation showed all four cases.

**Second fix.** The catalog recorded the columns of the latest files, and after [K1101](K1101-copy-in-another-format.md) their extension, and a copy had to have the same.
That listed the known reasons for another digest, but still took any remaining difference for the correction. A respelled timestamp, or one of two corrections, brought the old values back.

**Wrong guess.** "The old values are erased, so nothing can check that the changes are the corrections." The check needs only the new values, which the dataset has until the removal.

**Fix.** The removal of a corrected file computes the column digest of its current values (`CorrectedFileDigester`), and the catalog keeps it. Only a file with that digest is the corrected version, so it has exactly what the dataset served.
The digest is dropped when a later edit matches or misses the file, and is not recorded if a correction overtakes its computation. Without it, the copy is refused. The record of columns and extensions is deleted.

| Option | Verdict |
|---|---|
| Never accept a corrected version | Safe, but the manual and [K714](K714-advice-for-edited-files.md) promise that path without an option |
| Check the corrected rows of the returning file against the edit files | A rewrite removes the values from those files, so that they do not outlive their rows |
| Read the removed file at the commit | Its chunks are dropped at once if no version has them |
| Update the digest with each correction | Puts a read of whole rows into every correction, for a rare removal |
| **Digest the values at the removal** | Chosen |

**Cost.** The removal reads the column files of a corrected file, and starts none after 10 s. The corrected version needs `--allow-duplicates`, which the refusal names, if it has any further difference, if that read failed or timed out,
or after `--lost-chunk` or an export. Other columns or extensions of later files no longer matter. It needs feature level 2, like the state `removed_after_correction`.

**Tests.** `ReturningFileTest`, where `copyWithARespelledValueIsNoCorrectedVersion`, `copyWithSomeOfTheCorrectionsIsNoCorrectedVersion` and `correctionAfterTheRemovalOutdatesTheCorrectedVersion` failed before.
`FileHistoryIT.removedFileReturnsOnlyWithItsCorrectedValues` uses the command and a file of several chunks. The model of that class now accepts only the corrected values.
