# K1001: a rebuild of rows with few dimensions exhausted the heap

**Found by** an independent model tester (core). Release 0.5.0 has it too.

**Symptom.** One worker with a heap of 1 GiB held 90M rows of dimension 2. Its first build committed. The next ended it with `OutOfMemoryError` in `shards`, and again after each restart, so the previous version answered 503.

**Cause.** A shard's size followed from its ids, values and tree nodes, which are 16 bytes per row there. The construction needs about 12 more for the row order. Two tasks of 4M rows thus took twice their reservation, beside a full cache of indexes.

**Fix.** The estimate includes those 12 bytes. It sets both the size of a shard and a task's reservation, so a build that an earlier release has sized runs one task at a time.

**Cost.** Where the heap limits them, shards are 4% smaller at 64 dimensions, and 43% at 2. The tree is the same.

**Measured once.** The tester's case committed all three builds. The heap still filled up, and the run had 4 [full collections](K752-full-collections.md) of about 0.3 s, which left 615 to 771 MB.

**Tests.** `BuildSizingTest` bounds a task's arrays by its slot, and failed at up to 64 dimensions. `SmallHeapTest.sortRunsAreSizedWithTheIdsOfTheirRows` has a larger slot, with the same bounds per row, since its
subtrees would otherwise be smaller and their statistics larger.

**A lead.** Before this fix, `verify` of 100M rows of dimension 1 ended a 1 GiB worker once, on an overloaded machine. That was [K1050](K1050-verify-memory.md).
