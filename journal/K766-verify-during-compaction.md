# K766: `verify` called an intact version invalid during a compaction

**Found by** an independent model tester (edits).

**Symptom.** A verification of over 75 s that overlapped a retirement reported a lost chunk and six damaged replicas. The next one passed.

**Cause.** It listed the files at its start, and the workers deleted the replaced ones 60 s after the compaction.

**Fix.** It [holds its files](K550-scan-during-compaction.md). Where a worker ignores the hold, a finding about an input file that has left the catalog is dropped, and the reply is 503 if no replica of it is left.

**Test.** `ReaderHoldsTest.longVerificationFindsNoDamage`, which fails without the fix. No test covers the 503.
