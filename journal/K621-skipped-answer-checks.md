# K621: the benchmark skipped answer checks silently

Found by a model that reviewed the changed tests of 0.5.0.

**Cause.** An earlier version's kNN answer is compared with a scan of the latest one for 2k neighbours. If over k of those are appended rows, `PrefixScan` has no reference, and nothing counted that.

**Fix.** The report has `skipped_query_count`, and the summary prints it. A scan of the version that answered is not possible, since a retention of 1 has retired it.

**Test.** `AnswerCheckTest.omitsAQueryWhoseScannedNeighboursAreMostlyAppendedRows`.
