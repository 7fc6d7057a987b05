# K76: legal scans and batches got `overloaded` on an idle cluster of many workers

**Found by** an independent model tester (scale).

**Symptom.** A scan with `limit` 1,000,000 always failed on 24 workers with 1 GiB heaps. A batch of 256 boxes with `limit` 2,000 often failed on 60.

**Cause.** Every worker may return a full page of each query, all were called at once, and each reply was counted on arrival.

**Fix for scans.** Limiting the calls in flight by the largest possible reply was rejected: a range query without a limit may return 16 MB per worker and usually returns little, so ordinary scans of 400 workers would run a few at a time. Instead the calls of a pass share 2,000,000 range hits in proportion to their rows, which also bounds the substitutes of a failed worker. A worker above its share returns its chunks instead of hits. `ScanPasses` scans those again in two halves, in the order of their ids, and drops each query whose page is full before the half begins. kNN hits are known in advance, and limit the calls in flight.

**Fix for batches.** The call limit counts the largest reply to each range query. A relay releases the memory of hits that it discards.

**The lead on batches with `limit` above 2,048.** Such queries were completed one after another, with a call to every worker for each. They now share their calls. Measured on 36 workers with 1 GiB heaps and 1M rows, for 256 boxes with `limit` 3,900: 13.2 to 22.1 s before and 2.7 to 3.9 s after, in 6 requests each. The runs were consecutive, on a heavily and unevenly loaded machine; `limit` 2,000, which did not change, took 8.7 to 22.1 s and 4.7 to 11.2 s. The deadline of 30 s was not reached at that size.

**Cost.** By calculation, a scan that matches most rows reads the input about twice, and a worker with far more than its share of the hits reads its part again. With a 1 GiB heap a batch of 256 range queries calls 8 workers or relays at a time, even if its answers are small.

**Tests.** `ManyWorkersTest`.
