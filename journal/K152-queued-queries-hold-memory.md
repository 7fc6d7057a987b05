# K152: queued queries held answer memory, so administrative requests got 503

**Found by** an independent model tester (scale). It is a regression of [K19's queue](K19-worker-loss-under-load.md), and no release has it.

**Symptom.** With 1 GiB heaps, 170 clients sent kNN queries with `k` from 3,000 to 3,700 to one node. It refused 33 of 240 administrative requests for lack of memory in `small_requests`.

**Cause.** A query reserved the memory of its answer before the admission, and kept it in the queue. Up to 192 queries run or wait, each with up to 1/128 of the pool, which also holds request bodies.

**Open.** A query that enters the queue should release that memory, and reserve it again once it is admitted. Reserving only after the admission would let
every large query that waits for memory count as running, and displace small ones.

**Test.** None yet.
