# K115: an abandoned forced recovery that started first stopped the intact group

**Found by** an independent model tester (coordinators), as a gap in the fix of [K37](K37-abandoned-forced-recovery.md).

**How it showed.** After a power cut, the coordinator with the abandoned recovery started first and led alone. It then yielded to the group, but the
group replied `recovery_required`, even after that coordinator was erased.

**Cause.** The coordinator's node had followed its own leader, so its applied revision was in the abandoned epoch. The group's leader took that as
proof of lost commands.

**Fix.** The leader refuses the calls of another coordinator from a conflicting epoch, and records no loss (`HistoryGuard.checkCoordinatorEpoch`).
An epoch acknowledges commands only after half of the workers have called its leader, and their revisions still stop the group.

**Still open.** A worker that never followed the completed recovery, because it is new or was down, can follow the abandoned one while that leads
alone. The group then requires a recovery, although it has lost nothing. A fix needs a replica that can return to a lower epoch from an unconfirmed one; that was
not attempted.

**Cost.** If two conflicting epochs have both acknowledged commands, one side stops only when a worker of the other calls it. Before, a coordinator's call sufficed.

**Tests.** `LostHistoryTest.coordinatorThatFollowedAbandonedRecovery…`, and `workerThatFollowedAbandonedRecovery…`, which is expected to fail.
