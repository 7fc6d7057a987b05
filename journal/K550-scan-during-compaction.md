# K550: a compaction failed a running filtered scan

**Found by** the [independent check](final-check-0.5.0.md) of 0.5.0.

**Symptom.** A `scan` with a filter got 503, "was replaced during the scan", on a healthy node. That happened 4 times in a run of 28,000 requests with an
edit every few seconds. A scan that took longer than the interval between compactions could fail repeatedly.

**Cause.** The scan lists the chunks once. The holder of a chunk later looked up its column file in the current catalog, which no longer listed it. After 60 s the files were gone too.

**Fix.** `ReaderHolds` replaces `ReplacedEditFiles`, and also fixes [K766](K766-verify-during-compaction.md) and [K768](K768-search-of-retired-version.md).
Whenever a dataset loses a file or a version, each node keeps its former file records and edits for 60 s, as long as the workers keep the files.
A scan, a verification or a candidates request that runs for 15 s sends a hold to all nodes, and renews it at that interval. Until 45 s after the last renewal, the nodes keep those records, the catalog of a retired version,
and the dataset's files that existed at the reader's revision.

| Rejected | Why |
|---|---|
| Holds in the catalog, as for backups | Reads must work without a leader, and it would need feature level 2. A backup has no process that could renew a hold, so it keeps its own kind; the garbage collector honours both in one place |
| Forbidding replacements, as an export does | Overlapping scans would stop merges and erasures for good |
| Repeating the read on the successors | A read that is longer than the interval between compactions would never end |
| Keeping whole former catalogs | Each has its own list of a dataset's files. The map of file records shares its structure |

**Cost.** A long reader delays an erasure and the freeing of space until 45 s after its end, and sends one message per node every 15 s.
A draining worker and a node of 0.5.0 ignore holds, and a restarted node has no former records. The reader then uses another replica, or gets 503.

**Tests.** `ScanDuringCompactionTest.filteredScanIsAnswered` and `ReaderHoldsTest.longFilteredScanIsAnswered`, which fail without the fix.
