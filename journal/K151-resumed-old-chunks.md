# K151: an import that was resumed after the upgrade committed misread chunks

**Found by** an independent model tester (connectors).

**Symptom.** Release 0.3.0 loaded a chunked HDF5 file on the workers and was killed before its commit. After the upgrade the same command resumed that import, and 3,742 of 5,000 rows were wrong.

**Cause.** The idempotency key did not depend on the readers, so the chunks of the old ones counted as stored.

**Fix.** The opening request has a reader version, and aborts an open import with another one. At first the key contained that version, which caused
[K156](K156-mixed-release-repetition.md). An import that an earlier release has committed is still recognized, by [its fingerprints](K118-repeated-import-format.md).

**Cost.** Such an import is sent again in full.

**Test.** `RepeatedImportIT.openImportOfAnEarlierReleaseIsNotResumed`.
