# K1050: `verify` ended a worker whose shards an earlier release had sized

**Found by** an independent model tester (repro), once, on an overloaded machine. Another (changed code) confirmed it with a script, which passes now. It was a lead in [K1001](K1001-few-dimensions-exhaust-the-heap.md).

**Symptom.** Release 0.5.0 built 100M rows of dimension 1 on one worker with 1 GiB and two cores. After the upgrade, `verify` ended that worker with `OutOfMemoryError` within 6 s, in two of two runs.

**Cause.** The check of a shard reserved one task slot, whatever the shard's size. It holds the rows, their ids twice, the opened index, the recomputed tree and the attributes, which is about three slots for such a shard.
The shard cache therefore kept memory that two concurrent checks needed. A shard that a worker with a larger heap has built, or one with long attributes, has the same effect. K1001 only made new shards smaller.

**Fix.** The check reserves its estimate from the shard's row count and file size, and at least a slot. The conversion of shards of 0.1.0 had the same fixed slot, and now reserves by its row count too; that part has no test of its own.

**Measured.** The same data verified in 74 and 56 s. The cache stays full, so the runs had 31 and 24 full collections, which left at most 896 MB in the second.

**Cost.** A shard of the largest size takes more than one slot, so a worker checks fewer at once: one instead of two, if it has two slots.

**Test.** `SmallHeapTest.verificationOfAShardThatWasSizedForALargerHeapReservesItsSize`, which fails without the fix.
