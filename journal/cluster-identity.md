# One cluster id, one history

## Problem

Up to 0.4.0 a forced recovery kept the cluster id and only raised an epoch. Every node then had to infer whether a peer with another
epoch was its successor, an abandoned attempt or a test copy. [K143](K143-test-restore.md) had five fixes and stayed open, and
[K37](K37-abandoned-forced-recovery.md) shows that no rule can decide it: a wanted and an abandoned recovery produce the same disks and messages.
Likewise, a removed coordinator with an empty disk equals a new one ([K135](K135-retired-coordinator-returns.md)). The missing input is the operator's intent.

## Design

- A restore or a forced recovery draws a random id. The transport and the Raft gate refuse every peer with another one.
- `adopt` calls each node over HTTP. A node first searches for its leader for 8 s, and refuses if one answers. The command also changes nothing
  while *any* node hears a former leader, which protects a worker that is merely cut off.
- A coordinator with a log never adopts. Its directory is moved aside, so a forced recovery on it undoes the first one.
- `node add` is the only way to become a voter.

| State | Stored as | Why a crash is harmless |
|---|---|---|
| A coordinator's id | The name of the Raft group's directory | One rename. It precedes the entry that makes the member the sole voter |
| A restored log | A snapshot in `raft/restoring` | It gets its id by the same rename |
| A worker's id | The name of the `applied-*` file | One rename sets the id and resets the revision, also on a full disk |
| The catalog's id | `BeginEpoch`, the first command | No node accepts a catalog with another id than its own |

## Options

None of the rejected options was built.

| Question | Rejected | Reason |
|---|---|---|
| Where is the new id? | In `cluster.json` | 400 machines need the file and a restart. A test restore with a shared configuration directory would change the original |
| How does an empty disk learn it? | By `adopt` | An empty disk must heal without an operator |
| | From any configured coordinator | That may run an abandoned recovery, which the empty worker would then help to confirm |
| | From a confirmed leader | After a power loss, two coordinators wait for the empty third, which would wait for their leader |
| When may the recovered voter lead alone? | At its first start, proved by an inode and a time limit | This was `RecoveryPermit`, the cause of K37. A crash consumed it |
| | Always | An old copy of its disk would fork the new cluster |
| | Never | The catalog would stay down until the lost machines are replaced |
| How does a worker switch? | It exits and is restarted | Needs a supervisor on every machine |
| Which id floor? | One from the clock | Row ids allow only 2,800 epochs |

An empty node therefore joins a cluster that a coordinator offers in its refusal of the connection. A coordinator makes that offer once its disk shows that half of the workers
or a second voter have joined. `adopt` lets the sole voter lead until its process ends. An adopting node keeps its highest epoch, and the leader repeats `BeginEpoch` above
it, so a second restore of one backup reuses no id.

## What stays of the epochs

Directories of earlier releases all have the id of `cluster.json`, whatever recoveries they went through. Within that id a higher epoch still supersedes a lower one, so a node that
missed such a recovery rejoins. An unused recovery of an earlier release refuses to start. `KnownEpochs` is gone; a rule that a sole voter yields to a group of a lower
epoch was considered in its place, but a new member that restarts while it catches up looks like such a group.

A stopping member no longer sends its last state to its witness, which only kept a later recovery from counting as abandoned.
One yielding rule remains, because it needs no recovery: an old copy of a sole voter stops only itself ([K73](K73-old-disk-and-configuration.md)).

## What failed

`RejoinModel` now gives each member a cluster id, and has adoption as a step. It found a lost entry in 8 steps: the recovered voter loses its log but keeps its id, an empty member adopts that
id, and the two form a new group. An empty log of a recovered cluster therefore counts as damaged. A second trace of 10 steps had a log with the new id but the former voters, as after a crash
within `--force-recovery`. The command now marks the log as damaged until its entry is written.

The model's default bounds were explored with these rules. [K625](K625-unfinished-checks.md) has the large bounds with recoveries.

## Measurements

Each of the releases 0.1.0 to 0.4.0 ran three coordinators and three workers through two forced recoveries, of which a coordinator and a worker missed the second.
After the upgrade, each opened as one cluster, with `node add` for that coordinator. A restore then took 21-23 s from `--restore` to three voters, including the
8 s in which the workers search for their former leader. That is one run per release, on loopback on a shared, busy machine.
`ForcedRecoveryIT` adopts nine processes, with a power loss within `--force-recovery`, after it, within `adopt` and between the two `node add`.
`AdoptionTest` simulates 40 workers, and `AdoptCommandTest` calls 101 HTTP stubs at once.

An independent tester then followed the manual on real processes, with kills and pauses in each step, and found [K275](K275-adoption-of-a-test-cluster.md).
Two histories with 123,000 requests and 22 faults, 7 of them forced recoveries on the leader's log, had no violation. An old copy of a sole voter that was adopted while
the other coordinators were down served nothing: the running workers' markers stopped it.

A restarted worker compiles its search code before it listens, which is a fixed amount of work. That took 5-7 s on lightly loaded cores and up to 39 s with
about 35 nodes on 8 cores; an earlier run without the optimizing compiler took 216 s. [K615](K615-adoption-limits.md) has since bounded that wait.

## Costs and limits

- A recovery takes two more commands. A member whose recovery is not adopted [still answers the polls](K270-abandoned-recovery-blocks-restart.md) of its former cluster.
- A disk copy from before the adoption belongs to the former cluster, and needs the command again. Locally it equals a node that the operator has left out.
- `adopt` vouches for a sole voter. Run against an old copy of that voter's disk while the other coordinators are down, it lets the copy lead, and only the workers' markers stop it.
- The code [did not shrink](#size). The gain is that the remaining rules are decidable.
- A worker that adopts late can have seen ids that the new cluster has issued meanwhile. The floor rises only then.
- Copied directories that run with the original configuration and without a recovery are still the original cluster. The address rules of K143 stay for them.

## Size

The target was fewer than the 8,244 lines that `raft` and `membership` had in 0.4.0. It is missed: they have about 8,550. Adoption and restore take nearly as many lines as the
inference that they replace, about 700. Relayed catalog updates (166 lines in their two classes), key revocation and feature levels came on top.

A reading of both packages found no unused method or field, and nothing of `RecoveryPermit` or `KnownEpochs`. It removed 51 lines of duplicates: five CRC32C computations, six
wrappers of checked exceptions, and second listings of the workers and of the voters. The other candidates were rejected:

| Candidate | Why it stays |
|---|---|
| The epoch rules within one cluster id | A 0.4.0 coordinator that missed a recovery must rejoin after the upgrade, and `RejoinModel` proves the rules as a whole |
| `checkRecoveryCompleted`, `checkNotRemovedWithoutRecord`, the unconfirmed marker of 0.4.0 | They serve old directories, not old programs. Without them such a directory could vote or count as evidence |
| `SenderStamp.release` | It makes a program before 0.5.0 refuse the request |
| `FormerCluster` | [K270](K270-abandoned-recovery-blocks-restart.md) would return |
| `CancellableOperations`, `RecentCatalogs` (168 lines) | They concern queries, but moving them removes nothing |
