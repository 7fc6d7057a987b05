# K64: manifests were outside the memory budget

**Found by** an independent model tester (limits).

**Symptom.** 57 small datasets of dimension 2,048 ended a worker with a heap of 1 GiB, and queries ended it again after its restart.

**Cause.** Every node kept the decoded manifest and router of every version that it had loaded, and preloaded those of all datasets.

**Fix.** The pool `manifest_cache` holds the most recently used ones within 1/16 of the heap, and always two. Preloading stops when it is full. Four loads run at a time,
and a query that loads a manifest counts it [in another pool](K195-manifest-loads.md), up to 32 MiB, since it keeps it alive after an eviction. A manifest counts with 4 times its file size: I measured 2.7 times at
dimension 64 and 3.2 times at 2,048. At dimension 2 the measurement was below the noise.

**What failed.** I first counted the pool within the total of 7/8. Two cases of `SmallHeapTest` then showed it displacing the build cache and the shard cache. The remaining eighth had
always been meant for manifests, so the pool now lies there.

**Cost.** A query on an evicted version first reads and decodes its manifest. A worker without the manifest searches without its router.

**Test.** `SmallHeapTest.manifestsOfManyVersionsAreCountedAndEvicted`.
