# K26: a drain during an undetected chunk loss made queries fail

**Found by** the project's own records, and reproduced by an independent model tester (zones).

**How it showed.** All replicas of a chunk were silently damaged, and the worker with the row files was drained. Queries got 503 from the move of its shards
until the chunk was restored.

**Cause.** The input check began only once the row files were unreferenced, which is after queries have stopped reaching them.

**Fix.** A draining worker has its row files checked while they are in use. `RepairPlanner` keeps it as the first replica of its shards until it reports no
unreleased file, by which time any lost chunk is restored. The release carries over to the unreferenced file, so `blob_count` does not rise again.

**Gap of that fix,** found by an independent model tester (recovery). If the draining worker was down for 8 s, its shards moved at the heartbeat timeout, and queries got 503 for 3 s after its return.
It now stays their first replica until the repair delay has passed.

**Cost.** A draining worker answers for its shards until the end of the drain. While it is down, its `blob_count` stays above 0 for the repair delay. The number of checks is unchanged.

**Test.** `LostChunkTest.drainingBuilderAnswersAlthoughTheDamageWasUnknown`.
