# Coordinator rejoin

## Problem

Raft assumes that a member never forgets a vote, a term or an acknowledged entry. A coordinator that starts from an
empty disk, an old copy or a damaged file has forgotten some, and an old copy cannot be recognised locally. With plain
Ratis 3.3.1, an old copy and a lagging member elect a leader that lacks acknowledged commands, and two empty disks form
a new group.

The goal: acknowledged commands survive any crashes, pauses and partitions together with one stale disk, with no
operator action.

## Options

None of the rejected options was built; they were rejected from the Ratis source.

| Option | Why not |
|---|---|
| A new member id per start: remove the old id, add the new one | Four configuration entries per restart, and a three-member group has two voters in between. It needs a leader, so a second protocol must handle a restart of all members, in any half-finished configuration. |
| A new Raft group per restart | Each follower restart deposes the leader, and agreeing on the new group is itself consensus. |
| A replicated boot counter | Misses a copy taken during the latest run. |
| Start as a Ratis listener | A listener becomes a voter as soon as it replays a configuration that lists it. |
| **Fixed ids, a poll at every start and a filter on votes** | Chosen. One protocol with or without a leader, and no membership change. |

## Protocol

Every start is treated as a start from an old copy.

1. **Repair** (`StorageScan`, `MemberStorage`). Keep the latest intact snapshot and the entries that continue it. A torn
   last record is dropped; other damage is first copied to `raft/backup`. A damaged disk is now just an old copy. The
   only member of a group refuses to start instead, as nobody can supply the rest.
2. **Poll** (`PeerPoller`, `PollResult`). With the Raft port closed, ask all members over the node transport for their
   term, last log position and configuration. Continue with replies from a majority plus one of the voters, itself
   included, and at most all of them: 1 of 1, 3 of 3, 4 of 5. Each empty log beyond the first requires one more reply,
   so the first start of a cluster requires all members.
3. **Fence** (`MemberStarter`). If a voter did not reply, poll again and make the members that reply move to the highest
   term plus two first. This costs one election, and happens only in groups above three.
4. **Adopt.** Store the highest term, with the vote in it used up. The highest log position is the *vote floor*.
5. **Start Ratis behind `MessageGate`.** Until its own log reaches the floor, the member is no candidate and refuses
   candidates below the floor. It accepts entries at once. `isVoting` becomes true at the floor.

Polls continue once a second. They lower a floor whose entry was lost before its commit, and announce the member's
addresses, so a replacement at a new address is found. The leader adds a running coordinator that is not in the group.

### Safety argument

Let C be the starting member, and let at most one disk be stale.

- **Entries committed before the poll.** The polled members intersect each commit quorum in at least two members, so one
  intact log holds the entry. The floor is at least that log's position. By leader completeness, every log at or above
  the floor holds the entry, and C votes for no other log, its own included.
- **Acknowledgements.** C acknowledges only entries that it has fsynced, with all their predecessors, so it counts toward
  a commit quorum only for what it has. It has the poll's term, so it refuses every leader that was deposed before.
- **Forgotten promises to a polled member.** A candidate that holds C's forgotten vote reports that term, in which C does
  not vote again. A leader that holds a forgotten acknowledgement reports a log with that entry, so the floor covers it.
- **Forgotten promises to a member B that did not reply.** B could complete an election or a commit after the poll, with
  C's forgotten promise and one new one. Every election follows a pre-vote, and the gate makes a member that grants a
  pre-vote adopt the candidate's term. So B's term is at most one above that of a majority, and thus of the poll. After
  the fence, the polled members refuse B's term, and the logs that they report include all that they acknowledged in it.
- **Durability.** Ratis fsyncs file contents but no directory and no received snapshot. `DirectorySynchronizer` and
  `StateMachineAdapter` do that before the vote or the acknowledgement leaves. Each start fsyncs all files, since a
  crashed process may have left entries in the page cache only.

Two stale disks are outside the guarantee: once enough members reply, the highest log wins, whatever it lacks. Two
processes with the same name are outside it too.

### Forced recovery

`RatisLog.forceRecovery` appends a configuration with one voter, in the first term of a new *epoch* of 10^9 terms. Terms
keep increasing, so fencing by term still works. The gate refuses messages of other epochs. A member that finds a log of
a later epoch discards its own, which may hold conflicting committed entries, and is added again; if it is running, it
exits first. Each member gets different epochs, so recoveries on two members resolve to one log.

## Further Ratis traps

"Source" means read in the 3.3.1 source but not reproduced. "Test" means that a test failed without the correction.

| Trap | Correction | Evidence |
|---|---|---|
| A linearizable read skips the heartbeat round while the commit index is unchanged, so a deposed leader answers it | `ReadBarrier` commits an empty entry, shared by concurrent callers | source |
| The leader never resends entries below a follower's match index | `RewindingLogAppender` resets it | test |
| Candidates ignore voters with an empty log, so one full and two empty disks elect nobody | The gate hides the voter's position | test |
| A silent connection is used forever | Reset after 3.5 s of silence, after unanswered votes, and when a poll finds the peer again | test |
| Conflicts are resolved one entry per request, with the error delay after each | `LogReconciler` resumes at the commit index | logs, source |
| A snapshot installation keeps conflicting entries if the log extends beyond the snapshot | `LogReconciler` truncates first | source |
| A retransmitted entry is acknowledged before its flush; request composition acknowledges entries that it skipped | The gate checks the flush index; composition is off | source |
| A leader with a hung disk keeps sending heartbeats but commits nothing | `MemberWatchdog`: step down after 5 s, fatal error after 60 s | source |
| A peer's address never changes; a port in use calls `System.exit` | `GatedRpc`, `RatisMember` | source |

Ratis' server uses the wall clock only for text, and this package does not use it. Clock jumps were not tested.

## What failed

The scenario tests passed at once. Longer runs of the seeded fault test (six runs of 50 rounds) did not.

- All six hung. The first version reset a connection only when a poll had failed, so a partition between two polls left a
  follower behind forever (seen in the four logs that were read). The same logs showed the conflict resolution above, and over 1,000 heartbeats a second to an
  unresponsive follower.
- A member that was being added reported `isVoting` in the joint configuration. Stopping the leader at that moment left
  no quorum in the old configuration; 3 of 8 runs hit it.
- One `close` hung. The source has a deadlock between closing the log and cache eviction, so eviction by segment count is
  now off. No thread dump confirmed this cause; the hang has not recurred.
- Two passing runs logged a race on Ratis' configuration file, between a skipped snapshot installation and the thread
  that applies the log. It could have closed the member, so such requests no longer carry the configuration.
- One run reported a lost command, which all five disks held. The check cut the log at the largest id, but two clients
  had appended out of id order. It now appends a marker after it has copied the acknowledged ids.

After these changes the same six runs pass (`PartitionTest`, `-Dgngtree.test.seed=10`, `20` and `30`,
`-Dgngtree.test.rounds=50`, groups of 3 and 5). Planted bugs fail the tests: `PollResult.isSufficient` always true, an
empty vote floor, and TLS without client authentication.

## Measurements

Three processes on loopback without TLS, each pinned to one core of a shared 32-core machine, with a recording state
machine and four clients. Other jobs kept the load average near 40 in the first run and between 55 and 230 in the second,
so these are upper bounds. Start times include the JVM. The first run preceded the corrections above.

| Measured | First run | Second run |
|---|---|---|
| New cluster ready (3 starts) | 6.0-9.7 s | 12.0-19.4 s |
| Leader killed, until commands commit (5 kills) | 2.3-3.7 s | 1.9-3.9 s |
| Restart until voting (5) | 4.4-6.8 s | 5.3-13.2 s |
| The same with an empty disk (5) | 4.3-6.3 s | 5.7-9.5 s |
| All killed, until ready (5) | 6.6-9.3 s | 7.4-15.5 s |
| 500-byte command, median of 2,000 (3 series, in order) | 9.0, 2.4, 1.6 ms | 24.4, 9.3, 5.0 ms |
| Read barrier, likewise | 5.0, 2.1, 2.0 ms | 20.2, 7.3, 5.2 ms |
| Commands per second, 64 at a time | 2,700-4,500 | 2,000-5,100 |
| Write error on the leader (file size limit), until its exit | 0.5 s | 0.6 s |

The second run also paused the leader and then all members for 65 s, and ended with 20 rounds of random `SIGKILL`. No
member exited during a pause, and every member had all 22,665 acknowledged commands. Loss of unsynced writes was not
tested: the tests simulate a power loss by damaging files.
