# K152: queries filled `small_requests`, so administrative requests got 503

**Found by** an independent model tester (scale), in an overload that [K19's queue](K19-worker-loss-under-load.md) prolongs.

**Symptom.** With 1 GiB heaps, 170 clients sent kNN queries with `k` from 3,000 to 3,700 to one node. It refused 33 of 240 administrative requests for lack of memory.

**Cause.** A request could take 1/128 of the pool, but a node holds up to 256 queries and 128 other requests. A query reserves its answer before its admission, so queued ones
keep the pool full. Running ones fill it too, in the first 2 s of a burst, when the admission has no limit.

**Rejected.** Releasing the reservation in the queue was written but not run. It leaves the burst, and a query could be refused for memory after its wait.
A fixed share of 1/512 would make every query with `k` above about 900 compete with batches.

**Fix.** Once the pool is half full, the share falls to 1/512, and larger requests use `batch_requests`. 256 queries then take at most about 7/8 of the pool.

| Measured, one run each on a busy machine; `k` from 3,300 to 3,700 | Before | After |
|---|---|---|
| 100 clients: refused administrative requests; small queries | 0 of 39; 0 of 20 | 0 of 21; 0 of 16 |
| 170 clients for 25 s | 20 of 166; 5 of 43 | 0 of 129; 0 of 35 |
| Three bursts of 3 s, with 170, 240 and 240 clients | 8 of 53; 3 of 35 | 0 of 47; 3 of 30 |
| Peak of the pool, of 64 MiB | 63 | 32 |
| Refusals by the pool | 4,622 | 0 |

The three remaining refusals were in a burst of 240 clients, which exceeds the admission's bound of 192 running and queued queries.

**Cost.** While the pool is half full, requests between 1/8,192 and 1/2,048 of the heap compete with batches. [K196](K196-long-vectors-in-overload.md) made the share fall gradually.

**Test.** `MemoryBudgetTest.concurrentQueriesLeaveMemoryForAdministrativeRequests`.
