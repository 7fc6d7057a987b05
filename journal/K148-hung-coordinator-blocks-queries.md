# K148: a coordinator with a hung disk blocked all queries after a restart

**Found by** an independent model tester (core).

**How it showed.** All nodes restarted, and the fsyncs of one of three coordinators hung. Every query got 503 until that process was killed.

**Cause.** A coordinator refuses a [quorum read](K15-queries-without-leader.md) while enough voters run to elect a leader. It counted each process that
answered a call for its name, which needs no disk. The hung one answered that call, but no poll, so no leader was elected either.

**Fix.** It counts the voters that replied to its latest poll, as the rejoin rule does. A poll's reply needs an opened log and stored claims.

**Rejected.** Counting each process that has opened its log misses a disk that hangs later. Skipping the check after a fixed time would replay a large catalog
beside a leader that is still starting.

**Cost.** A coordinator that is slow to open its log now counts as missing, so the others may replay theirs shortly before an election.

**Test.** `QuorumReadTest.coordinatorThatCannotOpenItsLogCountsAsMissing`.
