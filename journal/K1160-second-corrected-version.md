# K1160: the second corrected version of a file was refused

**Found by** an independent model tester (operator). It is a regression of the fix of [K1023](K1023-corrected-copy-with-more-columns.md).

**Symptom.** A file was corrected, removed and imported with the correction. After a second such round, the import was refused as another version of the first file.

**Cause.** The copy had to be the corrected version of every earlier revision with its vectors, and the second correction drops the digest of the first. The command made the same comparison before the upload.

**Fix.** A file with the corrected digest of the latest revision has exactly what the dataset last served, so the earlier revisions without rows do not count (`FileIdentity.supersedesRevision`).
That includes a second correction that undoes the first. The command leaves those revisions to the commit.

**Cost.** While the latest revision accepts a corrected version, a copy of an earlier one is uploaded before the commit skips it.

**Tests.** `ReturningFileTest.secondCorrectedVersionIsAppended` failed before. `FileHistoryIT.removedFileReturnsOnlyWithItsCorrectedValues` has a second round. The model of that class needs no such rule, since its files never get the corrected values.
