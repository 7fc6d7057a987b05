# K746: unindexed rows with long attributes never stayed cached

**Found by** an independent model tester (stress).

**Symptom.** With 250,000 unindexed rows of 990-byte attributes, 33 of 52 queries timed out, and no build was submitted.

**Cause.** Segments were cut by the size of rows without their columns. One segment exceeded its worker's cache, so every query loaded it again.

**Fix.** A segment also ends when its corrected columns would exceed a quarter of the cache, and the next one goes to the next worker. A chunk whose columns no worker can cache counts as exceeding the capacity, which submits a build. `RunBuilder` reserves three copies of the columns.

**Result.** In the tester's script, 480 queries took a median of 0.04 s, and none failed (measured once).

**Cost.** The receiving node loads the edit files of corrected unindexed chunks.

**Left.** The capacity is per dataset, while all datasets share the cache. Several datasets near their capacity can still evict each other ([K810](K810-shared-unindexed-cache.md)).

**Test.** `UnevenAttributesTest.unindexedRowsWithLongAttributesStayCached`, which fails without the fix.
