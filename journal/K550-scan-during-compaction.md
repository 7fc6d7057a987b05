# K550: a compaction fails a running filtered scan

**Found by** the [independent check](final-check-0.5.0.md) of 0.5.0. **Open.**

**Symptom.** A `scan` with a filter gets 503, "was replaced during the scan", on a healthy node. That happened 4 times in a run of 28,000 requests with an
edit every few seconds. The clients repeat the request, and no answer was wrong. Queries from the index did not fail.

**Cause.** The scan lists the chunks once. `ChunkColumnService.selectIds` later asks for the column file of each, and gets "not found" if a compaction has
replaced that chunk meanwhile, although the file stays on the disks for a minute.

**Not fixed,** because only this reference request of the admin role is affected, and a retry succeeds. A scan that takes longer than the interval between
compactions can fail repeatedly; pin the version with the old values to prevent them. `ReplacedEditFiles` solves the same problem for edit files.

**Test.** `ScanDuringCompactionTest.filteredScanIsAnswered`, with an unfiltered scan as its control.
