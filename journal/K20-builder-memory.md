# K20: a builder's held replies and the index writer's copy were not counted

**Found in** the project's own records ([worker-memory](worker-memory.md)). The heaps of `cluster start` have [their own entry](K20-loopback-heap-minimum.md).

**Symptom.** None was reproduced: a worker with 512 MiB built leaves of 32 MiB. The two copies were known from the code.

**Cause.** A call kept all replies of its source until the last one had arrived, because a substitute could still win the race for the same partitions.
In a small cluster that was a second copy of the shard. The index writer's buffers lay beside rows that already fill the task's slot.
`f6f3239` had reduced its copy of a segment to a leaf, which can still have 32 MiB.

**Fix.** `PullReplies` records which partitions have arrived, and passes each reply on before its call requests the next. Substitutes request only the
missing partitions. The pulls of training samples use it too. A shard's writer reserves an estimate of its buffers in the pool `sorts`, in builds and in conversions.

**Rejected, without a run.** Adding both copies to the task's reservation would halve the tasks that run at once, or the size of shards.

**Cost.** A call with several replies now alternates between fetching and unpacking. A reply that overlaps a substitute's is discarded, and its other
partitions are requested again. A writer waits while sorts fill their pool, and the reverse. These costs were not timed alone; [K18](K18-build-starvation.md) has
build times that include them. The bug's script still passes.

**Still outside the pools.** One reply per call in flight: the transfer size, plus at most one partition's part. The `two_hop` plan no longer exists.
A pull has about four transfers of 2 MiB in flight, and at most six calls with large replies. Reserving them in `transfers` could deadlock, because their source may need that pool to read its rows, so they stay in the part of the heap that
[no pool can take](K960-total-of-reservations.md). No crash was reproduced.

**Tests.** `PullRepliesTest.eachReplyIsConsumedBeforeTheNextIsRequested` failed when the new class was changed to hold its replies as before.
`SmallHeapTest.indexWriterReservesItsBuffers` failed without the reservation.
