# K196: batches displace queries with long vectors while the small pool is half full (open)

**Found by** an independent model tester (memory), in [K152's fix](K152-queries-fill-small-requests.md).

**Symptom.** On a 1 GiB heap, 150 clients sent queries with k = 3,500 and 24 sent batches. Of the queries with k = 10 at dimension 1,536, 23 of 48 and 15 of 40 got 503. Either load alone refused none.

**Cause,** by reading. The share of a small request then falls to 128 KiB, and the memory counted for such a body exceeds it.

**Not attempted.** Applying the lower share only to a request's answer would keep these queries small, but 256 long bodies could then fill the pool, which is K152. Administrative requests would need a pool of their own.

**Test.** `MemoryBudgetTest.longVectorStaysSmallWhileThePoolIsHalfFull` is expected to fail.
