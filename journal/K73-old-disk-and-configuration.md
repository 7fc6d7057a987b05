# K73: one old disk with its old cluster.json stopped the majority

**Found by** an independent model tester (operator).

**How it showed.** The restored first coordinator elected itself. All three detected conflicting histories and exited, and the intact two then
waited for it. It was a race against the others' polls, so the script often passed.

**Cause.** A sole voter whose file lists only itself has nobody to ask, and a conflict stopped both sides.

**Fix.** Such a member first waits 2 s for the polls of others, and then rejoins like any old copy. A partition defeats any wait, so a
conflict between a sole voter and a group now stops only the sole voter (`MemberState.yieldsTo`). It keeps its log, and the others count it as one
lost disk. [K1](K1-old-coordinator-copies.md) keeps it from acknowledging writes while it leads alone, unless its workers were restored too ([K178](K178-restored-first-machine.md)).

If the sole voter has the true history and the group consists of old copies, the group is now stopped by the workers' evidence only.

**Cost.** The only coordinator of a cluster restarts 2 s later.

**Tests.** `StaleQuorumTest.copyOfSoleVoterWithOldOptionsStopsOnlyItself` blocks the polls until the copy has led, which removes the race.
`RejoinModel` has the fault as `OLD_CONFIGURATION`.
