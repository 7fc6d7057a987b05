# K78: `local query` ran out of memory on one page

**Found by** an independent model tester (search).

**Symptom.** With a heap of 1 GiB and 32 threads, a range query with a `limit` of 1,000,000 ended with `OutOfMemoryError`.

**Cause.** Every thread collected up to the whole limit, at 88 bytes per hit, and nothing compared that with the heap.

**Fix.** A search uses only as many threads as a quarter of the heap can give full answers, unless all rows of its shards fit there.

**Cost.** With a heap of 1 GiB, a range query without a `limit` on more than 3 million rows runs on three threads, however few hits it has (calculated).

**Test.** `SmallHeapIT.localQueryAnswersAFullPageOnManyThreads`.
