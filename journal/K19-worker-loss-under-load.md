# K19: losing two workers in a rebuild under load failed queries

**Found in** the project's own records ([processor-shares](processor-shares.md)). **Open:** its script still fails in two of three runs.

**Symptom.** On one machine 6 to 18% of the queries failed. On 40 machines they were still unanswered 55 s after the load had ended.

**Cause.** A lost worker's shards went to few substitutes, which have no row files. Each read its candidates from many other workers, so the busiest one handled five times its usual messages.

**Attempt** (`f6f3239`). Index files have copysets of their own, and the receiving node reads the rows that remain after all hits are merged. [failover](failover.md) has the
counts and the failed attempts. On 40 machines, cutting off two then failed no query.

**Rerun.** Six one-core workers with 3M `manifold` rows get half of the capacity that each run measures, and two are destroyed in `shards`. Measured in three
alternating runs, on a 32-core machine that otherwise ran only [K18's script](K18-build-starvation.md), on other cores. The commits differ in `f6f3239` and all later fixes.

| | `89945c8` | `5ede982` |
|---|---|---|
| Capacity, queries a second | 351, 388, 357 | 511, 398, 370 |
| Rebuild under the load without a fault, s; no query failed | 10, 8, 9 | 5, 7, 6 |
| Rebuild with the loss, s | 22, 39, 23 | 17, 18, 12 |
| Failed queries; the script's limit is 5% | 1.7%, **16.9%**, 4.4% | **20.3%**, **5.2%**, 0 |

Every build committed, and all queries succeeded 10 s after the load. Builds are faster, but the failures are no fewer. On each commit they grow with the offered load, which was
highest in the worst run. Four workers get three quarters of their capacity, and also build, repair and search without row files. Those parts were not separated.

**Cost.** If 20 of 400 workers fail at once, some shard is unavailable until its rebuild with a probability of 5.7% instead of 2.9% (calculated).

**Tests.** `WorkerLossTest.queriesSpreadOverManySubstitutesAndAddFewCalls` allows 6 row calls per query, all from the receiving node; `89945c8` made 31 to 40 in a larger simulation.
`SlowSearchWorkerTest` requires that a slow worker fails no query. Neither saturates a processor, and the simulation has no competition for one, so
no expected failure shows what remains.
