# K70: no build committed while the leader's disk was nearly full

**Found by** an independent model tester (storage).

**How it showed.** With 50 MiB free on the leader, builds stayed in phase `commit` with "disk space is exhausted", which named no node.

**Cause.** The leader stored the manifest on its own disk, subject to a worker's reserve, so that the workers could fetch it.

**Fix.** `BlobReplicator.replicateBytes` serves it from memory until the workers have it. Checkpoints had the same cause, without a visible
error, and take the same path. The reserve stays, because it protects the Raft log. The error now names its node.

The tester's script for K75 holds a build by filling the coordinator's `blobs` directory, so that case sets itself up only by chance.
An independent model tester (storage) confirmed the fix of K75 by draining a worker during a build of 6 million rows.
`DrainTest` covers it by delaying the publication.

**Cost.** The leader fetches its own copy of the manifest from a worker, like every other node.

**Test.** `FullWorkersTest.buildCommitsWhileTheCoordinatorsHaveNoUsableSpace`.
