# K93: under `build_on_each`, only the first replica refilled its row files

**Found by** an independent model tester (scale).

**How it showed.** A worker that restarted on an empty disk still lacked 4 of its 6 row files after 90 s.

**Cause.** `ShardRoles.needsRowFile` ignored the replication plan.

**Fix.** Under `build_on_each` it holds for every listed replica, including those that a repair or a drain adds.

**Cost.** The refill's reads, and the disk space that the plan promises.

**Test.** `ReplicaRowFilesTest`.
