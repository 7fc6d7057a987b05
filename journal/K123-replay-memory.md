# K123: the replay for queries without a leader can exhaust a coordinator's heap

**Found by** an independent model tester (catalog), in the fix of [K15](K15-queries-without-leader.md). **Open.**

**Symptom.** With a catalog that took 61% of a 1 GiB heap, one coordinator down and a second restarting, the third ended with `OutOfMemoryError` (2 of 2 runs). With the same
catalog, coordinators of which one started 25 s late were not all ready after 70 s.

**Cause.** `QuorumReadService` replays the stored log beside the state machine's catalog and the replica, and keeps that third copy until there is a leader. No pool counts it. The
tester measured 0.84 KB per file for it.

**No fix has been tried.** A running coordinator could summarize its log from its replica and the later entries, and a starting one could drop the replay before it loads its state machine.
A limit on the snapshot's size would not do, because names and fingerprints compress by very different factors.

The fix of K15 stays. That outage struck catalogs of any size, whereas this one needs roughly 600,000 files on the documented heap (extrapolated), which 0.3.0 could not load at all.

**Test.** `QuorumReadMemoryTest`, expected to fail.
