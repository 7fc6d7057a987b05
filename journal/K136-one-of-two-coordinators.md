# K136: one of two coordinators could not be retired

**Found by** an independent model tester (operator).

**How it showed.** `node remove` got 409 while the coordinator ran, and "no leader is available" once it was stopped.

**Cause.** The removal needs a majority of the old voters, which is both of two, but only a stopped node could be removed.

**Fix.** One of two voters is removed while it runs, and the record of [K135](K135-retired-coordinator-returns.md) ends its process. If it leads, it
first steps down and is no candidate for one commit timeout. The calling node repeats the request on the new leader.

The remaining voter would still have waited, at its next start, for each coordinator in an outdated `cluster.json`: its disk may be an old copy, from before
one of them rejoined. A removal that leaves one voter therefore makes all removals final. Those coordinators return only with a higher generation, so
a file that lists them with the old one gives no reason to wait.

**Rejected.** The survivor could remove a stopped peer by itself. Two sides of a partition could then both do so; that is what `--force-recovery` is for.
Skipping every removed name in the poll would let an old copy of the sole voter start beside a coordinator that has rejoined with an empty directory.

**Cost.** Removing the leader takes an election.

**Tests.** `RetirementTest.oneOfTwoMembersIsRemovedWhileItRuns` and `groupShrinksFromFiveMembersToOne`, and `NodeRemovalTest.onlyOneOfTwoCoordinatorsIsRemovedWhileItRuns`.
`MembershipTest.leaderRefusesItsOwnRemoval` and `NodeRemovalTest.runningLeaderOfThreeCoordinatorsIsNotRemoved` replace an assertion that the log refuses a running leader.
`RejoinModel` removes running members and makes removals final. It loses a commit if a skipped name may return, which confirms the second rejection. With the present rule,
no commit is lost and no such name is added in the bounds `3 2 TOLERATED 0 1 0 0 1 2 0 0 0 1` (113,369 states) and `3 3 TOLERATED 0 1 0 1 0 2 0 0 0 1` (10,104).

The model assumes that a member stores the leader's removals in the poll that starts its addition. Without that, it found a trace in which the added member hears of none and the
leader's disk is then erased, so that the removed name can be added again. The program guarantees the assumption since [K198](K198-added-voter-lacks-removals.md).
With a restart and a third membership change, the exploration did not finish in 8 minutes. Removals that are not final are not modelled.
