# K192: damaged copies of a manifest were not replaced

**Found by** an independent model tester (storage). **Fixed while any disk or running node has the manifest.**

**Symptom.** A flipped bit in a manifest on a coordinator, or on a worker that is not among its three replicas, stayed until a restart. With one coordinator and one worker, a second flipped bit at
any later time left no intact copy. The nodes answered from memory, and after a restart the version's queries got 503 for good.

**Cause.** `ReplicaReconciler` fetched only the files that the catalog places on its node, and only from other disks.

**Fix.** It also fetches every manifest that its node has found damaged. If no member has an intact file, `ManifestCache.restoreFile` encodes the resident manifest, and stores it if its size and
checksum equal the catalog's.

**Not done.** `verify` reads only the three replicas; the scrub finds the other copies. A manifest that is on no disk and in no node's memory is not recomputed, which would take a whole build with the
version's input and parameters. No row depends on it, and the manual says to build again.

**Cost.** While a manifest has no intact copy, each node with a damaged one asks all members for it every second.

**Test.** `ManifestRepairTest`. Its `manifestWithoutAnyCopyIsRecomputed` is expected to fail.
