# K864: the shards of a replaced straggler stayed with it

**Found by** `SuccessiveLossesTest` on [other seeds](seed-dependent-tests.md). Release 0.5.0 has it too. Only time was lost.

**Symptom.** With three stragglers after a loss, the phase `shards` took 125 to 133 s on 6 of 13 seeds, and 46 to 92 s on the others. The limit is 120 s.

**Cause.** A shard counted as costly to move even after its holder's row files were replaced. No worker therefore took the last task of a straggler's queue, and while any task is queued, a running one is duplicated only after four times the usual delay.

**Fix.** The tasks of a holder that was a source and is replaced count as cheap to move, and a duplicate goes to such a holder last.
A first attempt changed only the delay of the duplicates, and left 7 of 20 seeds above the limit, because the queue was not empty.

**Cost.** The rare slow case below may stem from this change. A first build, which has no row files to read, is unchanged.

**What remains.** The test still fails on 1 of 20 seeds. It takes 592 s, and its cause is unknown. None of 33 runs before the fix took over 133 s.
The order of the duplicates was meant to cure it, when another seed waited that long for its last shard, but the rate stayed the same. Each pull also still waits about 13 s for the replaced stragglers.

**Test.** `SuccessiveLossesTest.threeStragglersAfterALossCostUnderTwoMinutes`, unchanged.

**Later.** A live replaced holder now [gets no task at all](speed-placement.md), which replaces the order of the duplicates. Both cases of the test then passed on 20 of 20 seeds. That fits a duplicate on a straggler as the cause, but does not prove it.
