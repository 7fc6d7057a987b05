# K116: a repeated forced recovery yielded to the history that the operator had given up

**Found by** an independent model tester (coordinators). The fix of [K37](K37-abandoned-forced-recovery.md) caused it; no release had it.

**How it showed.** A recovery was forced on a coordinator that had missed an earlier one, and repeated until `recovery_required` ended. Rows were
acknowledged. When the other two started, the chosen coordinator exited, and its message advised erasing it, which lost those rows.

**Cause.** Only a worker had reported the earlier epoch, so only the catalog recorded it as superseded. Among the coordinators the two epochs
conflicted, and the sole voter yielded to the group.

**Fix.** Before a leader serves a request, it stores the catalog's superseded epochs in `raft/epochs` (`ReplicatedLog.addSupersededEpochs`). Polls
carry them to the other members. Until then the epoch has acknowledged nothing.

**Cost.** One durable write after such a recovery.

**Tests.** `LostHistoryTest.workersRefuseRecoveryThatDoesNotKnowTheirEpoch` and `AbandonedRecoveryTest.membersOfAddedSupersededEpochRejoin`.
