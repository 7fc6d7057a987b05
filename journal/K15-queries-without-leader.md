# K15: no node answered after a power cut with one dead coordinator

**Found in** the project's own records.

**How it showed.** All nodes restarted except one of three coordinators. Every query got 503 until an operator started a third.

**Cause.** A restarted coordinator votes only after 3 of 3 have replied, and a restarted node got its catalog only from a leader.

| Option | Result |
|---|---|
| Elect a leader from two restarted coordinators | Rejected: one old disk then loses acknowledged commands ([coordinator-rejoin.md](coordinator-rejoin.md)) |
| Workers keep the catalog on disk, and a node takes the latest one among a majority of the nodes | Not built. Two coordinators and three workers can publish and serve a version while a majority of the nodes is down. If one of them then restarts without its record and reaches only that majority, it returns to the older version. `QuorumReadTest` has this history |
| The same, and ask the coordinators' logs for later versions | Safe, but those logs hold the whole catalog, so the workers' copies add only writes: the whole snapshot, again and again, on every worker |
| **Replay a coordinator's stored log up to the revision that the nodes prove to be committed** | Chosen. Every node already keeps its last applied revision on disk |

**Fix.** A node that has found no leader 8 s after its start asks the coordinators for a *quorum read* (`QuorumReadService`). The coordinator replays
its files without starting Ratis, and changes nothing in them. It serves the result only if all of this holds:

- A majority of the nodes has reported its applied revision, and the result includes every one. This exposes old copies of the log.
- A majority of the voters has an intact log of the same epoch, and none of these logs changes a version or deletes a dataset after the result.
  Every committed command is in one of them, so no node has answered from a later version. Other commands, such as those of a running import, block nothing.

The node also checks the result against its own record. The rejoin rule is unchanged, so writes wait for a third coordinator, and the log advises an empty one.

**Failed attempt.** The first version refused when the power was cut right after a build was acknowledged: every node's record lagged by up to 500 ms, so
nothing proved the publication. A node now saves its record before it confirms an activation, and waits at most 1 s for that.

**What remains.** A cut between the commit of a version and the first node's record of it leaves that version undecided, and queries wait for a leader. So they
do while a majority of the coordinators, or of the nodes, is down. With one coordinator dead *and* another on an old disk, a commit that no
reporting node has applied cannot be seen.

**Cost.** One directory fsync per node in each activation. Queries resume some seconds later than with a leader. No format changes.

**Tests.** `QuorumReadTest` and `RatisLogTest.storedLogHasAllCommandsWhileTheMemberWaitsForTheOthers`. The simulation's log model now tracks which entries each member has stored.
The undecided version has a test that is expected to fail. A quorum read was not shown to succeed with a large catalog.
