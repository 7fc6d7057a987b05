# K19: losing two workers in a rebuild under load failed queries

**Found in** the project's own records ([processor-shares](processor-shares.md)).

**Symptom.** On one machine 6 to 18% of the queries failed. On 40 machines they were still unanswered 55 s after the load had ended.

**Cause.** A lost worker's shards went to few substitutes, which have no row files. Each read its candidates from many other workers, so the busiest one handled five times its usual messages.

**Fix** (`f6f3239`). Index files have copysets of their own, and the receiving node reads the rows that remain after all hits are merged. [failover](failover.md) has the
counts and the failed attempts. On 40 machines, cutting off two then failed no query.

**Cost.** If 20 of 400 workers fail at once, some shard is unavailable until its rebuild with a probability of 5.7% instead of 2.9% (calculated).

**Tests.** `WorkerLossTest.queriesSpreadOverManySubstitutesAndAddFewCalls` allows 6 row calls per query, all from the receiving node; `89945c8` made 31 to 40 in a larger simulation.
`SlowSearchWorkerTest` requires that a slow worker fails no query. Neither saturates a processor.
