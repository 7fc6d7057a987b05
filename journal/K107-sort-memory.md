# K107: the sort of rows with one value ended a worker

**Found by** an independent model tester (core).

**Symptom.** A build of 100 million rows of dimension 1 ended a 1 GiB worker that served another index, with `OutOfMemoryError` in phase `partition`.

**Cause.** A sort run was sized by its coordinates alone. The id, tree node id and sort index add 16 bytes per row, which is four times the coordinates at dimension 1.

**Fix.** Runs are sized with those bytes. A single partition that exceeds a slot reserves its true size, so it is sorted alone and the shard cache shrinks first.

**Cost.** Runs are 6% smaller at dimension 64 (calculated).

**Tests.** `SmallHeapTest.sortRunsAreSizedWithTheIdsOfTheirRows` and `partitionThatExceedsASlotReservesItsSize`.
