# K360: an index file is lost together with its codebooks

**Status.** Narrowed. It came with [index patches](index-patches.md).

**Symptom.** All replicas of an index file and all replicas of its version's codebook file are destroyed before either is repaired. If the shard had kept a
codebook, its rebuilt file differs from the catalog's checksum and is discarded. Queries that need the shard get 503 until the next build commits, which the leader submits for the latest version ([K728](K728-restored-version.md)). No row is lost.

A running build fails if one of its codebook files loses all replicas, and the previous version has lost an index file or been retired. It can be submitted again.

**Cause.** A kept codebook was trained on a sample of an earlier version's shard.

**Fix, at feature level 2.** The manifests name each subtree's codebook by its hash. Once the lost codebook file has been replaced, the leader looks for the missing hashes in the dataset's other versions,
and reads them from their index files (`CodebookRecovery`). If an earlier version's file is lost too, the rebuild waits for that one's. The result still has to equal the catalog's checksum.
With the default retention of two, the latest version always has the predecessor from which it took its codebooks.

**Cost.** After such a loss, each rebuild decodes the other versions' manifests, and its codebooks pass through the leader. The leader still submits a build, since it cannot know yet whether the rebuild will succeed.

**What remains.** With this fix, the original test still fails, because it retains one version: the codebook's bytes are then on no disk, and nothing records the shard on which it was trained. The same holds if the other versions
cannot be rebuilt either. Only a shard with other bytes could serve. It would need a new name, row file and manifest, since a returning disk counts as a replica by name and size; that is the new version which the leader builds.
The plan `codebooks: train` avoids the issue.

**Tests.** `IndexPatchTest.indexIsRebuiltWithTheCodebooksOfThePreviousVersion` failed before the fix. `indexIsRebuiltAfterItsCodebooksAreLostWithIt` is expected to fail.
