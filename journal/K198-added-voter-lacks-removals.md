# K198: a coordinator could become a voter without knowing the recorded removals

**Found by** `RejoinModel`, as an assumption of [K136](K136-one-of-two-coordinators.md). **Fixed.** No release recorded removals.

**Symptom.** A new coordinator starts before a removal. Its polls then reach the leader, but all polls and replies to it are lost. The leader added it,
so fewer than a majority of the voters could have the removal. After the loss of one disk, the removed name could then return. Real members on loopback showed the addition; the return was shown only in the model.

**Cause.** A poll request starts an addition, but only the reply carries the leader's claims. Raft messages carry claims too, and nobody stores those.

**Fix.** The leader adds a member only after a poll message of that member has listed every removal that the leader knows. It checks that while no other change of the voters can run.
Poll messages now list only the claims that are on the sender's disk.

**Cost.** An addition directly after a removal can take one more poll, which is 1 s.

**Test.** `RetirementTest.memberIsAddedOnlyAfterItHasStoredTheRemovals`.
