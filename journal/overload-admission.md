# Refusing an overload before the first call

**Problem.** A node runs as many queries as it completed in the last second, but at least 4 to 16. Each query needs nearly every worker, so those minimums add up at the slowest one:
150 queries on 30 nodes, and 1,600 on 400. Beyond its backlog of 4 s that worker refused a query for which all others had searched, and each gap reopened the allowance for bursts.

**Decision.** `OverloadWindow` halves a node's limit when an admitted request is refused, or a single kNN search takes over 2 s. It is halved at most once per round trip, down to the core count, grows by one per round trip,
and ends 10 s after the last such sign. Meanwhile no burst is admitted. It needs no message, so it works at every feature level.

| Option | Verdict |
|---|---|
| Workers report their backlog in each reply | Not built. One slow worker would throttle the cluster although its hedges are answered. The latency of the whole query has no such fault |
| A minimum limit of 1 on large clusters | Not built. One slow range query would block its node without any overload |
| Only refusals as the sign | Not built. The workers' queues would stay at 4 s, where progress checks and hedges start |
| Less than one request per node, by pauses | Not built. It matters only once the cluster answers fewer queries in 4 s than it has receiving nodes |

**Its own gain,** simulated with 30 workers and 33 receiving nodes at about five times the capacity, for 60 s (`QueryOverloadTest`, which fails without the window):

| | Answers of 3,000 | Search calls | Per answer; 42 without an overload |
|---|--:|--:|--:|
| Without the window | 471 | 82,476 | 175 |
| With it | 647 | 30,021 | 46 |

**Two mistakes.** A limit below 4 left kNN queries no quarter, so one slow partial box blocked all queries of its node; they now keep at least one. The first version also computed the queue's expected wait from the halved limit, and so refused a backlog that drains within 10 s. `ReducedCapacityTest` found that.

**What remains.** On 2 of 50 runs with other seeds, an admitted query of that test failed as unavailable; the one examined had reached its timeout of 30 s. [K1072](K1072-timeout-in-a-backlog.md) continues from there.
For the first two minutes of an overload, the answered queries have waited up to 10 s in the queue. With two dead workers of 30 at 10M rows each, the window did not prevent a collapse: two substitutes were saturated, and clients' retries took about a tenth of each core in HTTP threads alone.

**Cost.** After a fault that delays kNN queries by over 2 s, a node queues a burst of single queries for up to 10 s instead of admitting it at once.
