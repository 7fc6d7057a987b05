# K114: after an upgrade, a coordinator that missed a forced recovery stopped the majority

**Found by** an independent model tester (coordinators). The fix of [K37](K37-abandoned-forced-recovery.md) caused it; no release had it.

**How it showed.** Two recoveries were forced under 0.3.0, and one coordinator missed the second. When it started after the upgrade, the other
two exited, and then waited for a forced recovery.

**Cause.** 0.3.0 wrote no `raft/epochs`, so the later epoch superseded only epoch 0.

**Fix.** If that file is missing, it is derived from the log (`KnownEpochs.inferFromLog`). An epoch that had a leader supersedes all lower ones, as
it did in 0.3.0. An unused recovery supersedes only those up to the last leader's in its log, so one that was abandoned under 0.3.0 does not erase
a later one. A damaged file is not derived, because polls restore it.

**Cost.** None.

**Tests.** `AbandonedRecoveryTest.completedRecoveryWithoutEpochFile…`. `unusedRecoveryWithoutEpochFile…` guards against superseding too much, and
passed before the fix too.
