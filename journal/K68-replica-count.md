# K68: each node derived the replica count from its own cluster.json

**Found by** independent model testers (storage, operator).

**How it showed.** After the documented replacement of a worker in a cluster of one or two, every import and build waited for a replica
that could not exist. In a cluster that had grown from one worker to three, a drain lowered the replica count to two.

**Cause.** The lower bound of the replica count was the length of the worker list that a node had read at its start. That list keeps
removed workers, and lacks those added since.

**Fix.** The bound is `Catalog.minReplicaCount`. The first leader sets it from cluster.json, or, in an upgraded catalog with files, from the
workers that accept data, which [K130](K130-upgraded-replica-count.md) corrects. Adding a file raises it to the number of that file's replicas, and nothing lowers it. The state machine
checks each drain against it. An old log has no `InitializeReplicaCount`, so it replays as before.

| Rejected rule | Why |
|---|---|
| Raise the bound when a worker registers | A cluster of two could never replace a worker: adding the third would forbid the drain |
| Lower it at `node remove` | Removing a dead worker of three would silently leave new files with two replicas |

At first the repair pass alone set the bound. Other seeds of the test showed that a worker could register in the 2 s before it, and be counted. A registration now sets it first if there are files.
Doing so without files too was unnecessary, and its extra log entry changed every simulated trace. `WorkerLossTest` then counted 347 calls against its limit of 300,
which 6 of 20 random seeds also exceed without any of these fixes.

A cluster that has grown but not written since cannot be told from one in the middle of a replacement, so its drain is accepted. No
file then has fewer replicas than it was acknowledged with.

**The same check counted dead workers as remaining** (an untried lead of the testers). With one of four down, a drain was accepted, and
left two workers for three replicas. `SetDraining` now carries the workers that are down, and the refusal names them.

**Cost.** A command and two optional fields in catalog format 5. A drain request reads the latest catalog first.

**Tests.** In `SmallClusterTest`: `replacedWorkerLeavesTheReplicaCountUnchanged`, `drainKeepsTheReplicaCountOfAcknowledgedFiles` and `drainDoesNotCountAWorkerThatIsDown`.
