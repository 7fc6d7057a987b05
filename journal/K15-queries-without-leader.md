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
- A majority of the voters has an intact log of the same epoch, and the result includes every position that these logs state to be committed (`RecordCommit`).
  A leader sends a change of the versions to no node before such an entry is committed, so no node has answered from a later version.
- A majority of the voters has stored the result's position in its record, so the next quorum read includes it, whichever coordinator is dead then.

The node also checks the result against its own record. The rejoin rule is unchanged, so writes wait for a third coordinator, and the log advises an empty one.

**Failed attempts.** The first version refused if any log changed a version after the last recorded revision, which a power cut right after a build caused: every
node's record lagged by up to 500 ms. Nodes then saved their record before they confirmed an activation, which only narrowed that window to the commit itself.

The logs alone cannot decide that case. If one of two survivors has the version's entry, the dead coordinator may have committed and served it, or the entry may never
commit. With `RecordCommit`, a version is either proven by a surviving log, or no node has seen it. That entry can itself be in one log only, hence the third condition: without it, a second
outage with another dead coordinator would return to the earlier version.

**Limits.** Queries wait for a leader while a majority of the coordinators, or of the nodes, is down. So they do for an unrecorded version at the end of a log that an earlier
release wrote, since its leader sent versions at once. With one coordinator dead *and* another on an old disk, a commit that no reporting node has applied cannot be seen.

**Cost.** One more log entry before the nodes learn of a publication, retirement or deletion, and one directory fsync per node in each activation. A leader that loses its majority between
the two entries keeps the change from the nodes until the next election. Queries resume some seconds later than with a leader. Catalog format 5 has the new command and an optional field.

**Tests.** `QuorumReadTest` and `RatisLogTest.storedLogHasAllCommandsWhileTheMemberWaitsForTheOthers`. The simulation's log model now tracks which entries each member has stored.
[K123](K123-replay-memory.md) has a quorum read with a large catalog.
