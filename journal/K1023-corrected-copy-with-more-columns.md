# K1023: a re-encoded copy of a corrected and removed file restored the old values

**Found by** a model's reading of [K1013](K1013-removed-file-with-other-columns.md), and reproduced in the simulation only.

**Symptom.** A file's rows are corrected, the file is removed, and the dataset gains an attribute that the file has too. A copy with other bytes was then appended as its corrected version, with the old values.

**Cause.** Another column digest counted as evidence of a correction, but the digest depends on the columns with which a file is read.

**Fix.** A commit that adds a column records the last file id before it. A file up to that id accepts no corrected version. The state `removed_after_correction` needs feature level 2, and so does this record.
A digest for each prefix of the schema would be exact, but costs up to 32 digests per row.

**Cost.** After a new attribute, the corrected version of an earlier file needs `--allow-duplicates`, which the refusal names.

**Remainder**, by the code. The record lacks a column that was added before `finalize-upgrade`, or before the export from which the dataset was restored.

**Test.** `ReturningFileTest.copyThatIsReadWithAnotherAttributeIsNoCorrectedVersion`.
