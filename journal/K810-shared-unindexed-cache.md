# K810: the unindexed rows of several datasets evict each other

**Status.** Open.

**Found by** reading the code during the fix of [K746](K746-unindexed-attributes.md), and confirmed by the test below.

**Symptom.** Two datasets each need 15.1 MB of cache for their unindexed rows, below the capacity of 18 MiB. The three workers keep 22.9 MB of the 30.2 MB (simulated), so queries that alternate between
the datasets load rows again. No build is submitted. The answers are right.

**Cause.** `TailPlan` compares one dataset with the capacity, while all datasets share the workers' cache.

**Not attempted.** Dividing the capacity among all datasets would submit builds for those that nobody queries with `include_unindexed`. A fix needs the workers' evictions as its signal.

**Workaround.** Build one of the datasets.

**Test.** `UnindexedRowsTest.unindexedRowsOfTwoDatasetsStayCachedOrAreIndexed`, which is expected to fail.
