# K196: batches displaced queries with long vectors while the small pool was half full

**Found by** an independent model tester (memory), in [K152's fix](K152-queries-fill-small-requests.md).

**Symptom.** On a 1 GiB heap, 150 clients sent queries with k = 3,500 and 24 sent batches. Of the queries with k = 10 at dimension 1,536, 23 of 48 and 15 of 40 got 503. Either load alone refused none.

**Cause.** The share of a small request fell from 512 to 128 KiB in one step, and the memory counted for such a body exceeds that. Half of the pool stayed unused.

**Rejected.** Applying the lower share only to answers: 256 long bodies could then fill the pool, which is K152.

**Fix.** The share is at most 1/64 of the pool's free bytes. Requests of one size stop entering while smaller ones still fit. On a 1 GiB heap, 256 queries of any one size
leave a fifth of the pool and a share of 200 KiB.

| Refused for memory. Measured once each, with two 1 GiB workers on a busy machine | Without K152's fix | With the step | With this fix |
|---|---|---|---|
| 170 clients with k = 3,500: administrative requests; small queries | 23 of 116; 8 of 18 | 0 of 232; 0 of 15 | 0 of 196; 0 of 15 |
| A burst of 240 such clients: administrative requests | 5 of 14 | 0 of 34 | 0 of 32 |
| 150 such clients and 24 with batches: queries of dimension 1,536 | 8 of 17 | 15 of 22 | 0 of 13 |
| Peak of the pool in these loads, of 64 MiB | 64 | 33 | 36 |

One of those 13 queries, and one small query, got a 503 that named no pool. With 240 clients and k = 1,500, near the worst size, the peak was 48 MiB and the pool refused nothing.

**Cost.** In overload the pool holds more. A request that is about as large as those that overload the node, or larger, still competes with batches.

**Tests.** In `MemoryBudgetTest`: `longVectorStaysSmallWhileThePoolIsHalfFull` and `concurrentQueriesLeaveMemoryForALongVector`.
