# K115: an abandoned forced recovery that started first stopped the intact group

**Found by** an independent model tester (coordinators), as a gap in the fix of [K37](K37-abandoned-forced-recovery.md).

**How it showed.** After a power cut, the coordinator with the abandoned recovery started first and led alone. It then yielded to the group, but the
group replied `recovery_required`, even after that coordinator was erased.

**Cause.** The coordinator's node had followed its own leader, so its applied revision was in the abandoned epoch. The group's leader took that as
proof of lost commands.

**Fix.** The leader refuses the calls of another coordinator from a conflicting epoch, and records no loss (`HistoryGuard.checkCoordinatorEpoch`).
An epoch acknowledges commands only after half of the workers have called its leader, and their revisions still stop the group.

That left a worker that never followed the completed recovery, because it was new or down, and then followed the abandoned one. Its marker also stopped the group.

**Second fix.** A node that enters an epoch marks it `unconfirmed`, on disk too, until a confirmed leader of that epoch answers it. Such a marker is no evidence of a loss:
a confirmed leader of another epoch serves the node, whose replica then moves to that epoch, even a lower one. The node still cannot confirm another leader. If a majority of
the workers has such markers, their epoch may have acknowledged a command just before they could hear of it, and the loss is recorded as before.

**Rejected.** Applying nothing from an unconfirmed leader would stop queries and `node remove`, which must work while the workers are missing. Keeping the earlier marker
on disk would let the workers that confirmed one recovery confirm another.

**Cost.** If two conflicting epochs have both acknowledged commands, one side stops only when a worker that has heard the other's confirmed leader calls it. Before, any call sufficed.
The marker's name has an optional suffix.

**Tests.** `LostHistoryTest.coordinatorThatFollowedAbandonedRecovery…` and `AbandonedEpochTest`. The latter replaces an expected failure that renamed a marker, and
runs the abandoned recovery instead.
