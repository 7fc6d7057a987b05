# K72: a coordinator deleted from cluster.json stayed a voter

**Found by** an independent model tester (operator).

**How it showed.** The added successor never voted, and after one more restart there was no leader.

**Cause.** Polls wait for the voters in the log, which only `node remove` changed, and the manual did not name that step.

**Fix.** When a coordinator that is no voter polls the leader, the leader removes each voter that is unresponsive and missing from the
sender's `cluster.json`. The sender's poll then suffices under the unchanged rule. A removal is an ordinary membership change, and a member that
returns is added again. The manual and the log message name `node remove` and the empty replacement before the forced recovery.

**Rejected.** The report proposed that a non-voter join on the leader's reply. A deposed leader does not know that an erased member has become
a voter, so that would loosen the rejoin rule. Removing a voter whenever any member's file omits it would let one outdated file remove every
later coordinator at each of its restarts.

**Limit.** Deleting an entry, with no successor and no `node remove`, still changes no voter.

**Cost.** None.

**Test.** `MembershipTest.successorJoinsInPlaceOfVoterThatItsOptionsOmit`.
