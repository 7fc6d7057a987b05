# K744: concurrent commits with `replace_by` end the receiving node

**Found by** an independent model tester (stress). Open.

**Symptom.** 28 commits at once, each with 200,000 keys of 36 bytes, ended a worker with a 1 GiB heap. Each commit holds about 50 MB.

**Cause.** `ReplacingImports.createSelector` reserves memory only while it reads a column file. The keys, the condition and one message per worker are in no pool, and live
until the last attempt, while concurrent commits outdate each other. By reading, the filter that `RowMatcher` decodes on each worker, and the ids in `FilterSelector`, are not reserved either.

**Why it is open.** No fix was attempted. A limit of concurrent edits per node would stop the reported case, but not one commit's 8 MiB message to each of 400 workers, nor the
commits of many nodes that meet on one worker.

**Test.** `RequestReservationTest.keysOfAReplacingCommitAreReserved` is expected to fail. It delays the filter's calls, which then have 2 MB while nothing is reserved.
