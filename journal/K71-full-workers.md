# K71: full workers blocked work that added workers could have done

**Found by** independent model testers (storage, zones).

| How it showed, after empty workers were added | Cause | Fix |
|---|---|---|
| Some chunks got 503 on every attempt | An upload tried four fixed workers. Random substitutes had since made that a matter of chance | The common rule below |
| Builds and `generate` never finished | A task failed after five attempts, on the first five workers by name | The common rule below |
| A build stayed in phase `partition`, and in the simulation a lost index file was not rebuilt | Only the replicas of a chunk sort it, into a scratch file | `RepairPlanner` moves a chunk that such a build needs if no replica has the space |
| After an upgrade from 0.1.0, queries got 503 | Only the replicas of a shard converted it | If all are low on space or down, another worker fetches the shard and converts it |

**The common rule.** The leader tells all nodes which workers have less than 128 MiB of usable space, which no file exceeds. `Peers.listTargetWorkers` leaves those
out as long as three others remain. Otherwise uploads and tasks try every worker, and a refusal by one that is low on space does not count as a failure of the task.
Replication already tried every worker.

| Rejected | Why |
|---|---|
| No limit on the attempts of any task | A task with unreadable input, or one that ends its worker, would visit all of them |
| Never use a worker that is low on space | Its remaining space may be all that a cluster has |
| Sort in memory on a full worker | It would sort its whole input again for each shard |

**Cost.** The reply to a heartbeat lists the workers that are low on space. A waiting build can move one replica of each of its chunks.

**Tests.** `FullWorkersTest`.
