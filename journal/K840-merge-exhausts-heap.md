# K840: the merge of small files ended every worker

**Found by** an independent model tester (core).

**Symptom.** After an import of 70 files of 450 rows with 16 attributes of 1,000 bytes, all workers with 1 GiB exited with `OutOfMemoryError`, and again after a restart.

**Cause.** `MergePlanner` counted rows, chunks and files, but not the bytes of the column files, and planned one chunk of 504 MB.

**Fix.** A merge has at most the 32 MiB of columns that an upload may have, and a file with over a quarter of that is not small.
The fix of [K740](K740-correction-memory.md) alone would only have refused the same plan again and again, or merged and then split.

**Cost.** Files with long attributes are merged into more chunks.

**Failed attempt.** The first limit was the configurable size of a chunk's rows. Uploads do not apply that to columns, and a test with tiny chunks no longer merged.

**Test.** `MergeLimitsTest.mergedColumnFilesStayWithinTheLimitOfAChunk`.
