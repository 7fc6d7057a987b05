# K962: a filter on a column larger than the heap ended the worker

**Found by** an independent model tester (core). Release 0.5.0 has it too.

**Symptom.** With 1.2 million attributes of 1,000 bytes on a worker with 1 GiB, the first query that filtered by them was answered, and the second ended the worker.

**Cause.** A search leases all its resident shards, so the cache can only page them out. That freed the loaded columns only the first time. From then on, all columns of a search stayed on the heap together.

**Fix.** Paging out always frees the columns. An evaluation keeps its own until it ends, so a worker runs only as many evaluations that load a column as it has task slots.

**Cost.** The first filter on a column loads two shards at a time with a heap of up to 2 GiB, instead of one per core and query. A column that does not fit is read again for each new filter.

**Test.** `IndexFormatTest.columnThatIsLoadedAfterTheCodesArePagedOutCanBeFreed`. The limit on evaluations has no test of its own.
