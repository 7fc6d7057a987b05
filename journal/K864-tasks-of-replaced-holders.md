# K864: the shards of a replaced straggler stayed with it

**Found by** `SuccessiveLossesTest` on [other seeds](seed-dependent-tests.md). Release 0.5.0 has it too. Only time was lost.

**Symptom.** With three stragglers after a loss, the phase `shards` took 125 to 133 s on 6 of 13 seeds, and 46 to 92 s on the others. The limit is 120 s.

**Cause.** A shard counted as costly to move even after its holder's row files were replaced. No worker therefore took the last task of a straggler's queue, and while any task is queued, a running one is duplicated only after four times the usual delay.

**Fix.** The tasks of a holder that was a source and is replaced count as cheap to move, and a duplicate goes to such a holder last. Without the latter, one of 20 seeds waited 490 s for its last shard.
A first attempt changed only the delay of the duplicates, and left 7 of 20 seeds above the limit, because the queue was not empty.

**Cost.** None was measured. A first build, which has no row files to read, is unchanged.

**What remains.** The test still fails on 1 of 20 seeds. Seed 7 takes 592 s, which was not investigated. Each pull also still waits about 13 s for the replaced stragglers.

**Test.** `SuccessiveLossesTest.threeStragglersAfterALossCostUnderTwoMinutes`, unchanged.
