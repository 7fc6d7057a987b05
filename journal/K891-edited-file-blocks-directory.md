# K891: an unchanged file without rows made the import of its directory fail

**Found by** an independent model tester of this release's import fixes.

**Symptom.** After a merged file was corrected and removed, or after the rows of a partitioned file were erased and an attribute was added, a repeated import of the directory was refused.
The advice restored the old value, or dropped the attribute from the new files.

**Cause.** `FileSelection` parses a file with held bytes again if the options or the partition values may differ. The record of a file without rows has no path, so its partition values always
differed, and it can have the checksums of corrected rows.

**Fix.** If no file with these bytes has rows, the command skips the input without parsing it, and says why. No stored value can then differ from another reading.
Treating an erased path as equal to every partition would have fixed only the first cause.

**Cost.** Such a file, imported with other options or from another partition directory, is now skipped instead of refused. The advice is the same.

**Tests.** `RepeatedImportIT.partitionedFileWithAnErasedNameIsSkippedAfterAnAttributeWasAdded` and `unchangedFileWithoutRowsIsSkippedWhateverItsColumnChecksum`.
