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

1. **Repair** (`StorageScan`, `MemberStorage`). Keep the latest intact snapshot and the entries that continue it, and write
   them to new files. A torn last record is dropped; other damage is first copied to `raft/backup`, and a marker file
   records it until the member has caught up. The only member of a group refuses to start instead.
2. **Poll** (`PeerPoller`, `PollResult`). With the Raft port closed, ask all members over the node transport for their
   term, last log position, configuration and applied history. Continue if all of these hold:
   - A majority plus one of the best log's voters replied, and at most all: 3 of 3, 4 of 5. Each empty or damaged log
     beyond the first requires one more reply, and such logs are no majority.
   - All configured members replied, if every log is empty or the best log has a sole voter that has not caught up.
   - No two applied histories conflict, and no term belongs to a later epoch than the best log.
   - Every *witness* that a log of the best epoch names replied: a member that has reported a conflict or a later epoch.
3. **Fence** (`MemberStarter`). If a voter did not reply, poll again and make the members that reply move to the highest
   term plus two first. This costs one election, and happens only in groups above three.
4. **Adopt.** Store the highest term, with the vote in it used up. The highest log position is the *vote floor*.
5. **Start Ratis behind `MessageGate`.** Until its own log reaches the floor, the member is no candidate and refuses
   candidates below the floor. It accepts entries at once. `isVoting` becomes true at the floor.

Polls continue once a second. If the entry at the floor was lost before its commit, steps 2 and 3 determine the floor
again. Polls also announce the member's addresses, so a replacement at a new address is found. The leader adds a running coordinator that is not in the group.

### Safety argument

Let C be the starting member, and let at most one disk be stale.

- **Entries committed before the poll.** The polled members intersect each commit quorum in at least two members, so one
  intact log holds the entry. The floor is at least that log's position. By leader completeness, every log at or above
  the floor holds the entry, and C votes for no other log, its own included.
- **Acknowledgements.** C acknowledges only entries that it has fsynced, with all their predecessors, so it counts toward
  a commit quorum only for what it has. It has the poll's term, so it refuses every leader that was deposed before.
- **Acknowledgements in heartbeat replies** cover the heartbeat's previous entry, and only if Ratis has found that entry,
  term included, in the log or the snapshot. The entry must be at or below the flush index, and no write may be pending,
  because the flush index still covers replaced entries while a truncation is queued. The gate's lock keeps other appends
  and snapshot installations, with their fsyncs, out of this check. Such a reply states no more than the reply to a
  retransmission. A success only raises the leader's match index and next index, so the order of replies does not matter.
- **Forgotten promises to a polled member.** A candidate that holds C's forgotten vote reports that term, in which C does
  not vote again. A leader that holds a forgotten acknowledgement reports a log with that entry, so the floor covers it.
- **Forgotten promises to a member B that did not reply.** B could complete an election or a commit after the poll, with
  C's forgotten promise and one new one. Every election follows a pre-vote, and the gate makes a member that grants a
  pre-vote adopt the candidate's term. So B's term is at most one above that of a majority, and thus of the poll. After
  the fence, the polled members refuse B's term, and the logs that they report include all that they acknowledged in it.
- **Durability.** Ratis fsyncs file contents but no directory and no received snapshot. `DirectorySynchronizer` and
  `StateMachineAdapter` do that before the vote or the acknowledgement leaves. Each start writes all files again, since a
  crashed process may have left entries in the page cache only, where a failed fsync has marked them clean.
- **Configurations.** A change commits in the old voters too, so a poll of two or more voters finds it on an intact disk.
  A sole voter has no such witness, hence the poll of all configured members.

Two old copies are outside the guarantee. `AppliedHistory` limits the harm: each
member records the index range and the leader process of the last 256 terms that it applied. It refuses to start beside a
member whose ranges contradict its own, and exits if a poll, an entry or a snapshot does. The record is fsynced once a
second, so a power loss can hide the last second. A directory of 0.1.0 has no record until its first start.
Before it exits or waits, a member stores the name of that witness in `raft/witnesses`, which it deletes when it next joins.
[fault-testing.md](fault-testing.md) has the failure that led to this.

### Forced recovery

This section, and the automatic addition of voters above, describe 0.4.0. [cluster-identity](cluster-identity.md) has replaced both.

`RatisLog.forceRecovery` appends a configuration with one voter, in the first term of a new *epoch* of 10^9 terms. Terms
keep increasing, so fencing by term still works. The gate refuses messages of other epochs. A member that finds a log of
a later epoch discards its own, which may hold conflicting committed entries, and is added again; if it is running, it
exits first. Each member gets different epochs, and a recovery supersedes only those that its member
[knew](K37-abandoned-forced-recovery.md).

The recovered member must lead alone once, but a copy of its directory must not.

| Option | Result |
|---|---|
| Always wait for all configured members | Safe, but the catalog stays down until the lost machines are replaced. |
| A plain marker file | A backup taken right after the recovery includes it. |
| `--force-recovery` keeps running | Changes a documented command, and invites the flag in a service unit. |
| **A permit that names the inode and change time of the term file** | Chosen. A file copy is invalid. A block-level image taken before the first start stays valid, and is left to `AppliedHistory`. |

## Defects of release 0.1.0

An independent check found the first three, which the prose argument had missed. Each test failed on the release.

| Defect | Correction | Test |
|---|---|---|
| An old copy that names itself the sole voter satisfied its own poll | It waits for all configured members | `StaleQuorumTest.copyOfSoleVoter…`, `copyAfterForcedRecovery…` |
| The required reply count was capped at all voters, so an erased majority passed | Such a poll is never sufficient | `erasedOrDamagedMajority…` |
| Later polls lowered the floor without the fence | One procedure sets and lowers it | `voteFloorIsNotLowered…` |
| A restarted member let a leader truncate entries that it had applied | `AppliedHistory` | `intactMemberStops…`, `MessageGateTest` |
| Segments were fsynced in place after a failed fsync | They are written again | `MemberStorageTest`, which emulates the eviction; no real device failed |

A (term, index) pair cannot identify a history, because old copies elect leaders of the same terms again. A hash chain would
need a new snapshot format. Commands already carry the random client id of their leader's process, so ranges need neither.

## Exhaustive model

`RejoinModel` searches breadth first, with exact state keys and a symmetry reduction. `PollResult`, `AppliedRange` and
`Epochs` are the production classes. Raft, the gate and the call order of `MemberStarter` are restated. It checks that no
leader lacks a committed entry, that no member replaces an applied one, and that crashes alone never make a poll of all
members insufficient.

It also has a second forced recovery, an old `cluster.json` on a restored sole voter, and a replaced process that keeps running.
With the rules of 0.3.0 it finds K37, K73 and K38 in these. It omits snapshots, polls whose replies have different ages,
a recovery that is abandoned because it finds a leader, the leader ids of ranges, witnesses, which only make fewer polls sufficient, and liveness.

The first corrections passed all scenario tests. The model then found five more ways to lose an entry:

| Trace | Steps | Correction |
|---|---|---|
| "Empty with a term" was taken for a member of a new group, but a fence gives an erased disk a term | 11 | A bootstrap marker file |
| Of two erased members of five, one received a first entry and no longer counted as erased | 13 | The damage marker covers erased voters |
| A copy with the bootstrap marker counted as a caught-up sole voter | 18 | `BOOTSTRAPPING` is its own value |
| A sole voter lost an unflushed joint configuration, and discarded its log beside an old copy | 21 | Such a log counts as lost |
| A member with the term of a new epoch lowered its floor to a log of the old one | 25 | A term needs a log of its epoch |

The third trace was first blamed on the joint configuration that leads to a sole voter. Extending the sole-voter rule to it
did not remove the trace, but was kept. One needless stop remained until [K16](K16-crashes-at-bootstrap.md): a sole
voter sent an entry to the member that it was adding and crashed before its own flush. That state equals an old copy.

Bounds are members, initial voters (0 for a new group), kind of disk faults, and the maximum commands, elections, fences,
restarts, disk faults, membership changes and forced recoveries. Counts are measured.

| Rules of 0.1.0 | Bounds | States until the violation |
|---|---|---|
| Old copy of a sole voter | `3 1 TOLERATED 0 1 0 0 1 1 0` | 552 |
| Two of three erased | `3 3 DETECTABLE 1 1 0 1 1 0 0` | 2,535 |
| Three of five erased | `5 5 DETECTABLE 1 1 0 0 1 0 0` | 9,652 |
| Lowered floor | `5 5 TOLERATED 1 1 1 0 1 0 0` | 39,138 |
| Applied entry replaced | `2 1 UNRESTRICTED 1 2 0 0 1 1 0` | 1,961 |

| Current rules, large bounds | States, none with a violation |
|---|---|
| `3 1 TOLERATED 0 1 0 1 2 2 0` | 1,338,282 |
| `3 1 UNRESTRICTED 0 1 0 0 2 1 0` | 298,191 |
| `3 3 TOLERATED 0 1 0 1 1 1 1` | 294,350 |
| `3 3 TOLERATED 0 1 0 1 1 3 0` | 1,247,313 |
| `3 3 TOLERATED 0 2 0 0 1 2 1` | 2,456,885 |
| `3 3 TOLERATED 1 2 0 2 2 0 0` | 593,096 |
| `3 3 UNRESTRICTED 1 1 0 0 3 0 0` | 108,160 |
| `4 3 TOLERATED 0 1 1 0 1 1 0` | 175,788 |
| `5 0 TOLERATED 0 1 1 0 1 0 0` | 10,345 |
| `5 5 DETECTABLE 0 2 1 0 1 0 0` | 373,493 |
| `5 5 DETECTABLE 1 1 1 0 1 0 0` | 213,918 |
| `5 5 TOLERATED 0 1 0 0 1 1 0` | 159,197 |
| `5 5 TOLERATED 1 1 1 1 1 0 0` | 1,250,442 |
| `5 5 TOLERATED 1 1 2 0 1 0 0` | 501,634 |
| `5 5 TOLERATED 1 2 1 0 1 0 0` | 4,585,710 |

With the rules of 0.4.0, all rows but the last were explored again without a violation, as were these. An eighth count is that of
replacements.

| Bounds | States |
|---|---|
| `3 3 TOLERATED 0 2 0 1 0 1 2` | 2,139,769 |
| `3 3 TOLERATED 1 2 0 1 0 0 0 1` | 130,539 |
| `5 5 TOLERATED 1 1 1 0 0 0 0 1` | 106,658 |
| `3 1 OLD_CONFIGURATION 0 1 0 1 1 2 0` | 41,416 |

Before that, bounds that cannot reach a sole voter were not repeated after the last correction, which concerns only that case. Growth
from three to five members was never explored to its end.

## Further Ratis traps

"Source" means read in the 3.3.1 source but not reproduced. "Test" means that a test failed without the correction.

| Trap | Correction | Evidence |
|---|---|---|
| A linearizable read skips the heartbeat round while the commit index is unchanged, so a deposed leader answers it | `ReadBarrier` commits an empty entry, shared by concurrent callers | source |
| The leader never resends entries below a follower's match index | `RewindingLogAppender` resets it | test |
| Candidates ignore voters with an empty log, so one full and two empty disks elect nobody | The gate hides the voter's position | test |
| A silent connection is used forever | Reset after 3.5 s of silence, after unanswered votes, and when a poll finds the peer again | test |
| An entry whose acknowledgement was lost is not sent again, and a heartbeat reply acknowledges nothing | The gate adds the match index to heartbeat replies | test, processes |
| A reset that coincides with the failure or the start of a stream leaves the dead stream in use for the whole term | `RewindingLogAppender` steps down if it has not requested a connection between two resets | test, stress run |
| A new follower's last response is backdated by 2 s, so the first reset can come 1.5 s into a term | None; it can cost an election | logs |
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

## A new cluster without a leader

CI once reported "no leader" 180 s after the first start of three coordinators. No node log survived, so **the cause of
that failure is not proven**. Two conditions produce the same message: a lost acknowledgement, which is fixed, and slow
fsyncs on all coordinators, which remain a limit. The search also found a way to cut off one follower. All figures are
measured on loopback, on a shared 32-core machine.

### Lost acknowledgement

| Attempt on `6ccf552` | Runs without a leader |
|---|---|
| First starts without a fault, 16 at a time, at a load average of 300 | 0 of 64 |
| The first fsync of the log delayed by 1.0-4.0 s | 0 of 9 |
| Both followers paused for 1.2-3.0 s at the election | 0 of 12 |
| All three paused for 1.7 s within 150 ms of the election | 1 of 24 |

The delayed fsync was a wrong guess: heartbeat replies bypass a blocked flush, so the connection never looks silent. A
comment in `RatisSettings` had claimed the opposite. The paused followers had not yet received the entry, so Ratis sent
it again.

In the run that hung, the backdated response time made the watchdog reset both connections 1.5 s into the term. Both
followers had the leader's first entry, but the reset dropped their acknowledgements. Ratis keeps the next index after
such an error. A leader accepts no command before its first entry commits, so no later entry repeats the
acknowledgement, and its heartbeats prevent another election.

| Option | Result |
|---|---|
| A timeout after which an unready leader steps down | Not built. It could livelock a long catch-up. |
| The leader sends unacknowledged entries again | Not built |
| **Heartbeat replies acknowledge the previous entry** | Chosen. Both cases of `LostAcknowledgementTest` timed out after 90 s before, and pass in 3.5 s. |

| Old and new binary, alternately | `6ccf552` | With the correction |
|---|---|---|
| All paused for 1.7 s within 150 ms of the election | 1 of 120 without a leader | 0 of 120 |
| All paused for 1.6 s once both followers have logged the new leader | 5 of 30 | 0 of 30, with the next correction too |

The first row is too rare to compare, hence the second. `MessageGateTest` fails if any one condition of the new
acknowledgement is removed. Two conditions needed their own cases. Only a deposed leader has unflushed entries that did
not pass the gate, and a heartbeat without a previous entry would acknowledge index 0.

### Dead stream

`GrpcLogAppender.resetClient` requests the connection before it discards a failed stream. If another reset closes the
proxy at that moment, the request throws and the stream stays. Later resets close connections that this stream does not
use. The other follower keeps the leader's majority, so the state lasts for the whole term.

A stress run reset one connection in bursts, up to 1.5 ms apart, and waited 20 s for the follower after each burst.

| Resets per burst | Follower cut off, before | After |
|---|---|---|
| 2 | 0 of 876 bursts | Not run |
| 8-10 | 8 of 3,413 | Not run |
| 20-22 | 4 of 969 | 0 of 3,028; the new check ended 24 terms |

Of four further cases with Ratis' log enabled, three showed that exception. In the fourth, the appender kept sending.
That fits another path in the source: gRPC fails a call on a just closed channel synchronously, before Ratis has stored
the stream. The first runs seemed to refute the exception, but only because Ratis' warnings were off.

The appender's lock and stream are private, so a subclass can neither exclude the race nor discard the stream, and Ratis'
own restart of an appender breaks the commit rule. The leader therefore steps down if its appender has not requested a
connection between two resets for silence, after about 7 s. A follower that is merely down does not trigger this.
`DeadStreamTest` checks both. No run with real processes hit this race.

A reset of a connection that is still being opened can also make the appender throw, and the leader then steps down. That
happened in 4 of the 240 runs with a pause of 1.7 s. It costs one election and was left as it is.

### Slow fsyncs

Three fsyncs run in sequence within the candidate's timeout of 1-2 s: its directory, then the voter's term file and
directory. Competing candidates queue behind the voter's lock, and Ratis never lengthens the timeout. Each fsync of the
log, the term file and their directory was delayed on **all** coordinators, in one first start per delay:

| Delay | 100 ms | 200 ms | 300 ms | 500 ms | 1,000 ms |
|---|---|---|---|---|---|
| From the second running member to a ready leader | 6 s | 12 s | 24 s | 34 s | None 150 s after the start |

The five clusters shared three cores. In an earlier series, whose JVMs all started at once, 500 ms gave no leader within
75 s. [K17](K17-slow-fsync.md) later derived the timeouts from the disks. Longer timeouts would slow every failover. Skipping the pre-vote's fsync when nothing
has changed, and overlapping the candidate's fsync with its request, would raise the limit but not remove it; neither was
built.

### Slow first elections

With one core per coordinator, 14 starts of all three took 5.7-10.4 s from "joins the Raft group" to a ready leader:

| Step | Duration |
|---|---|
| Until Ratis runs on two members | 2.8-3.9 s |
| Until a leader is elected | 2.0-5.1 s |
| Until its first entry is applied | 0.8-2.2 s |

No elected leader was deposed. In the three logs that were read, the first vote requests of a cold JVM exceeded the first
timeout of 0.3-1 s or were cancelled by a connection reset, and one vote was split. An election of 12 s, seen once
earlier, did not recur in the failovers below.

Four cold JVMs with five members each, on two contended cores at a load average near 160, had no ready leader within 90 s; the next 54 tests in
those JVMs passed. Most elections timed out, and the resets after unanswered votes cancelled many requests. A backoff for those resets was not tried.

### Fuzzing with real processes

| Faults | Binary | Result |
|---|---|---|
| 1-5 pauses of random coordinators, 0.2-3.5 s each, during the first start | Both corrections | 60 of 60 starts ready |
| Leader killed or paused, restarts of one or all, empty disks, and pauses during the elections | First correction | 419 of 419 rounds recovered |
| The same | Both corrections | 474 of 474; the new check never triggered |

After each round, a write had to succeed and all running members had to vote and to have the same last entry. In the 475
rounds with only two running members, a leader was ready at most 6.5 s after the last pause. The package's 50 tests
passed in 12 of 12 runs at load averages of 112-137.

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

## Queries without a leader

If all nodes restart and one of three coordinators, or two of five, do not return or have hung disks, no leader is elected. Writes and status reads get 503
until you start a missing coordinator or replace it with an empty one, which loses nothing. Do not force a recovery.

Queries resume by themselves, and the nodes report `ready`. A coordinator replays its stored log up to the last revision that a node has
applied or that a log proves to be committed. That needs replies from a majority of all nodes and of the workers, and intact logs on a majority of the coordinators. It refuses, and logs why,
if its log lacks such a revision. A version that no node had received when the power failed may appear only once there is a leader.
The upgrade from 0.1.0 also needs one.

An election needs three fsyncs in sequence within its timeout. That is 1 to 2 s, or up to 30 times more while a coordinator measures slow fsyncs.
Under a slow leader that stays, a write takes up to four fsyncs and a status read up to eight.
`RejoinModelTest` explores larger bounds with `-Dgngtree.model.large=true`, which takes minutes and a 3 GB heap.
