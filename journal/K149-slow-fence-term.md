# K149: on slow disks, a restarting coordinator prevented every election

**Found by** an independent model tester (core).

**How it showed.** Of five coordinators, one was dead and three took 1.6 s per fsync, directories included. The fifth restarted. It never voted, and writes stopped.

**Cause.** If a voter is missing, a starting member moves the others to a [fence term](coordinator-rejoin.md), which they store before they reply. That took longer than
the poll's timeout of 3 s. Each retry needed a higher term, so it timed out too, and ended the current election.

**Fix.** After 3 s, that poll keeps waiting while its result is insufficient and a call is open, for up to 30 s, the longest lower bound of the election timeout.
So does the poll that spreads a removal, until a majority has replied. Other polls keep 3 s, because their retry finds the write done.

**Rejected.** A timeout that follows the [measured write](K17-slow-fsync.md) of a term. A member with a leader does not notice that its disk has slowed down,
so the first polls would still time out.

**Cost.** A required member whose disk hangs during that poll delays the retry by 30 s. The fence term still causes one election, which is slow on such disks.

**Test.** `MembershipTest.memberRejoinsBesideMissingVoterWhileTermWritesAreSlow`.
