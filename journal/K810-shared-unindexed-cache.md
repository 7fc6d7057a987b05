# K810: the unindexed rows of several datasets evicted each other

**Found by** reading the code during the fix of [K746](K746-unindexed-attributes.md), and confirmed by a test.

**Symptom.** Two datasets each needed 15.1 MB of cache for their unindexed rows, below the capacity of 18 MiB. The three workers kept 22.9 MB of the 30.2 MB (simulated), so queries that alternated between
the datasets loaded rows again. No build was submitted. The answers were right.

**Cause.** `TailPlan` compares one dataset with the capacity, while all datasets share the workers' cache.

**Fix.** When a load takes the unindexed runs that queries have used within 5 minutes above the pool, and they belong to several datasets, the worker requests the automatic build of the largest. The query is still answered.
The conditions of such a build are unchanged, so after a rollback or a failed build the rows are still reloaded.

**Rejected, without a run.** Dividing the capacity among all datasets would build those that nobody queries. A sum on the receiving node misses the queries that other nodes receive.

**Cost.** A query on one dataset can cause the build of another that is also queried with `include_unindexed`.

**Test.** `UnindexedRowsTest.unindexedRowsOfTwoDatasetsAreIndexedIfQueriesUseBoth`.
