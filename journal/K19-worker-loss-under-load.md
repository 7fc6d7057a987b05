# K19: losing two workers in a rebuild under load failed queries

**Found in** the project's own records ([processor-shares](processor-shares.md)).

**Symptom.** On one machine 6 to 18% of the queries failed. On 40 machines they were still unanswered 55 s after the load had ended.

**Cause.** A lost worker's shards went to few substitutes, which have no row files. Each read its candidates from many other workers, so the busiest one handled five times its usual messages.

**First attempt** (`f6f3239`), which did not suffice. Index files have copysets of their own, and the receiving node reads the rows that remain after all hits are merged. [failover](failover.md) has the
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

**Cost of the copysets.** If 20 of 400 workers fail at once, some shard is unavailable until its rebuild with a probability of 5.7% instead of 2.9% (calculated).

**Remaining cause.** The script was run with a record of every error. All 442 failures of a run came from the receiving node's admission, and none from a worker, a timeout or the
hedging budget. After the loss, the survivors answered about 150 queries a second while 175 arrived, and the latency reached 1 to 3 s. The admission took any backlog older than 2 s for a
permanent overload, and refused what exceeded a latency of 1 s.

**Fix.** In the first 2 minutes of a backlog, requests above the limit wait in a queue for up to 10 s. The limit itself is unchanged, so the workers get no more concurrent searches than before.
A permanent queue was rejected, because it would add its whole length to every answer of a lasting overload. The queue is bounded so that range queries and batches cannot take all
256 HTTP permits from kNN queries.

| Measured, on 8 unshared cores | Before, one run | After, three runs |
|---|---|---|
| Capacity, queries a second | 390 | 362, 423, 436 |
| Failed queries | 381 of 4,454 | 0 of 2,921, 4,846 and 3,814 |
| Rebuild with the loss, s | 23 | 23, 25, 26 |

**Cost and limits of the queue.** An overload shows as latency for its first 2 minutes: a further run had a median of up to 2.7 s and a maximum of 4.5 s. The queue adds no capacity. In that run 209 queries a second were
offered and about 155 answered until the commit, and the script's 400 clients slowed down, since each waits for its answer. A load that does not slow down is refused once the queue is full.
The fix was not run on 40 machines.

**Tests.** `ReducedCapacityTest.backlogAfterTheLossOfTwoWorkersFailsNoQuery` fails with the admission's refusal if no request may wait. `QueryAdmissionQueueTest` checks the order and each bound.
`WorkerLossTest.queriesSpreadOverManySubstitutesAndAddFewCalls` allows 6 row calls per query for the mean pair of workers, all from the receiving node; `89945c8` made 31 to 40 in a larger simulation.
`SlowSearchWorkerTest` requires that a slow worker fails no query.
