# The read lease

**Problem.** A cut-off node answered from old state for ever ([K13](K13-stale-reads-without-time-bound.md)). That was tolerable while an answer only had to name its version.
A deletion of rows must be able to say that no later request sees them. The earlier entry shows that no bound exists under the old promise, so the promise was narrowed: without a leader,
reads continue only while a majority of the workers is connected.

**Property.** Once a majority of the workers has applied revision R at time T, no read that starts after T + 120 s uses a revision below R.

A lease has a *start*: a time before which the replica has missed no such R. A read checks the lease and then takes the catalog. A read that began earlier may finish later.

| Source | Start | Why it holds |
|---|---|---|
| The leader | The request, less the age of the leader's last read barrier | A revision is committed before any worker applies it |
| A poll of the workers | The request | Two majorities share a worker. If the replica includes that worker's position and lacks R, it replied before T |
| A peer | The request, less the age of the peer's lease | The replica includes the peer's position |

Each counts from the request, because a reply can wait in a socket for any time, and only once the position is applied. A position names its leader, so a peer with another history does not count.

## Cost

A read checks one volatile field and two clocks. Calls per node and second; *simulated* figures are from `ReadLeaseTest.callsPerNodeDoNotGrowWithTheCluster` with `-Dgngtree.lease.workers`:

| Design | 100 workers | 1,000 workers |
|---|--:|--:|
| With a leader (simulated) | 0.07 | 0.07 (calculated) |
| Without one, every node polls all workers every 20 s (calculated) | 5 | 50 |
| Without one, peers pass the lease on (simulated) | 0.51 | under 2 (calculated) |
| The same, with the smallest majority running, per running node | 0.71 | under 2 (calculated) |
| The existing catalog gossip without a leader, for comparison | 4.9 | 5 (calculated) |

A node whose lease is over 20 s old asks one random peer per second, and polls with probability 1 / workers. That bounds the mean at two calls per node and second even while no majority exists.
At half of its lease it polls in any case, once. Passing a lease on cannot prolong it, so a cut-off minority gains nothing from each other.

Rejected without building them:

- **Renewing with each heartbeat.** Its reply has no barrier, so a deposed leader would renew. A barrier is a log entry with an fsync. Sharing one for 5 s limits the leader to 0.2 entries per second at any size. An idle cluster now writes those.
- **A fixed worker that polls for all.** It needs failover and becomes a second leader with 1,000 connections.
- **Half of the workers,** which also intersects every majority. One of two workers could then renew alone, which is K13 again. A sole worker still does.

## Added and removed workers

Majorities of different sets need not intersect. Cut off three of five workers, and add two to the rest: four of seven apply R, while the three renew each other for ever. The cut-off side receives nothing, so
only the writer's rule can fix this. Refusing the additions would block the replacement of lost workers.

The catalog therefore records the revision at which each worker joined or was replaced. `WorkerMajority.isReached` requires a majority of the workers before each such addition, and of all. The leader
drops the records once that rule holds for the additions themselves (`JoinConfirmer`), which takes about 5 s. Without this step the first three workers of a cluster would stay indispensable. Additions
before the first dataset are not recorded, since such a catalog answers nothing. **A deletion must count with `WorkerMajority`, not with the member list.**

A removal needs no record: a strict majority of the remaining workers leaves at most half of the earlier set, even if the removed worker is only cut off. Two removed or replaced workers that still run can
complete a stale majority. Counting them as possibly alive would block deletions for ever after two of three workers are lost, so `node remove` remains the operator's statement that a node has stopped.

## Restarts, pauses and clocks

| Event | What it needs |
|---|---|
| Restart | The lease is in memory. The node also answers no poll until it has caught up, because its disk may be old or empty |
| Restart of all nodes without a leader | The [quorum read](K15-queries-without-leader.md) restores only the revisions that `VersionChanges` detects, so the property covers those. **Row edits must be added there** |
| Adoption of another cluster id | The start carries the id, and is void under another |
| Pause | The monotonic clock runs on. The first reads wait up to 3 s for a renewal; after that they fail at once, so that clients fail over quickly |
| Drift | A node counts 108 s, which covers a clock that is 10% slow. Errors do not add up along a chain of peers, since each measures another part of the interval |
| Suspended machine | The monotonic clock stops, so the age is the larger of the monotonic and the wall clock's. If both stop, the bound returns only when the wall clock is set |
| Wall clock jump | Backward: no effect. Forward: an early renewal, or an early 503 on a node that cannot renew |

A restarted leader that still waits for half of the workers grants leases, since queries and readiness are promised in that state. If a majority of the coordinators runs on old copies ([lost-history](lost-history.md)),
that serves lost state until a worker exposes it.

## Checks

`LeaseMonitor` tests the property on every node twice per simulated second, in all seeds and in `ReadLeaseTest`. The seeds' faults rarely outlast a lease, so that test also draws overlapping faults of 1 to 8 minutes,
with clock rates from 0.9 to 1.1. Its 8 seeds sampled 2,586 states of outdated nodes, none with a lease.

Seed 31 then failed `availability`: its one zone held the only coordinator and most workers, for 111 s. That is the narrowed promise, so the check accepts the lease's error after 80 s without a majority of either role.
Three scripted tests failed only because the random sequence had shifted. In `RowFileScenario` a retried submission returned after the build, in `ResumedBuildTest` the build ended before the leader was killed, and in
`ChunkRoutingTest` a replica lacked a worker.
