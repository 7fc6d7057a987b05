# K1061: `node add` could succeed without adding the voter

**Found by** reading, during [K1060](K1060-hidden-leader-error.md). No run of real processes has shown it. **Fixed.**

**Cause.** If the new member has a higher term than the leader, the leader adopts that term and steps down, because Ratis would retry for ever. That branch completed normally.
The command then reported success, and the group tolerated one failure fewer than the operator believed.

**Fix.** The branch fails, so the node repeats the call on the next leader. The removal of a leader already did that.

**Cost.** None.

**Test.** `SoleVoterTest.additionSucceedsOnlyOnceAMemberWithAHigherTermIsAVoter`, on Ratis, which fails without the fix.
