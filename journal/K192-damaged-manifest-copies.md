# K192: damaged copies of a manifest were not replaced

**Found by** an independent model tester (storage). **Fixed.**

**Symptom.** A flipped bit in a manifest on a coordinator, or on a worker that is not among its three replicas, stayed until a restart. With one coordinator and one worker, a second flipped bit at
any later time left no intact copy. The nodes answered from memory, and after a restart the version's queries got 503 for good.

**Cause.** `ReplicaReconciler` fetched only the files that the catalog places on its node, and only from other disks.

**Fix.** It also fetches every manifest that its node has found damaged. If no member has an intact file, `ManifestCache.restoreFile` encodes the resident manifest, and stores it if its size and
checksum equal the catalog's.

**Not done.** `verify` reads only the three replicas; the scrub finds the other copies.

**Recomputation.** A manifest on no disk and in no memory was at first left lost, on the guess that it takes a whole build. It does not: each index file holds its shard's summary, and training is deterministic.
After 30 s, in which the replicas search all nodes, `ManifestRebuilder` trains the upper tree again, reads the summaries, and stores the result if it has the catalog's size and checksum. No row is
shuffled, unless an index file is lost too: its rebuild needs the manifest, so it happens in the same step. A version of release 0.1.0 is covered only after its conversion.
version's input and parameters. No row depends on it, and the manual says to build again.

**Cost.** While a manifest has no intact copy, each node with a damaged one asks all members for it every second.

**Test.** `ManifestRepairTest`.
