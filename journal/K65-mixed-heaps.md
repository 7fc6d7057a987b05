# K65: a leader with a larger heap sized shards that ended a worker

**Found by** an independent model tester (stress), in 3 of 5 runs.

**Symptom.** With a leader's heap of 2.2 GiB, a worker with 1 GiB ended with `OutOfMemoryError` in phase `shards`.

**Cause.** The leader limited a shard to 1/16 of its own heap, whereas the worker counted each shard as one of its own slots, which were half as large.

**Fix.** Nodes register their limit, and shards and groups of samples are sized for the smallest worker. A shard that is larger nevertheless, because a smaller worker
has joined since or an old version is repaired, reserves its true size, and so runs alone.

**Cost.** One small worker makes the shards of the whole cluster smaller. The catalog has a further optional field per member.

**Tests.** `SmallHeapTest.shardsAreSizedForTheWorkerAndNotForALargerLeader`, and `shardThatWasSizedForALargerHeapReservesItsSize`, which restarts the worker with a smaller heap
once the build has chosen its shard size. Both are deterministic.
