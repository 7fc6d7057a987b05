# K195: batches displaced small queries whose manifest was evicted

**Found by** an independent model tester (memory). [K64's fix](K64-manifest-memory.md) caused it.

**Symptom.** With 12 datasets whose manifests exceeded the cache, and batches on the same node, 50 of 62 small queries got 503.

**Cause.** A query counted the manifest that it had loaded in its own memory. That moved it to `batch_requests`, where it could not wait, and was refused after the load.

**Fix.** Such a query first reserves the manifest's size in the new pool `manifest_loads`, and waits for that until its deadline.

**Cost.** Queries on evicted versions queue for 1/16 of the heap, so a slow one delays the others.

**Test.** `SmallHeapTest.smallQueryLoadsItsManifestWhileBatchesFillTheirPool` fails without the fix.
