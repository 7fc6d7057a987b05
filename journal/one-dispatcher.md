# One dispatcher for the work of a build

**Problem.** Three mechanisms decided who repeats or takes over build work. `TaskDispatcher` ran training and shards, `Scatter` hedged a worker's
whole part of a pass, and `BalancedPass` let workers offer help to each other, with its own queue, timeouts and load limit. Each had its own idea of a straggler.

**Design.** A task names the workers that may run it. The leader groups partitions with the same owner and the same replicas into batches, about eight per
worker. A worker is in two copysets of the input, so the batches stay large. The dispatcher steals, retries and duplicates them like shards.

The results stay on the workers, and the reduce tree collects them afterwards. `Scatter` thus only reads: results, samples and rows. A replica that is asked
for something that it lacks computes it, so the dispatcher may give up at any point. It does when a batch has no timely worker left, as with a row file on a
stalled holder.

| Option | Why not |
|---|---|
| A task returns its counts to the leader | In a first build of 2B rows, each of 4,000 batches has rows of all 35,000 subtrees: 1.2 GB for the leader (calculated). The reduce tree gives it eight replies of 0.4 MB |
| Workers add up their own results, and the leader asks for the sums | A duplicate would be counted twice, and a minimum id cannot be subtracted |
| One dispatcher per aggregator of the reduce tree | The replicas of a chunk lie in other groups, whose load it does not know |
| Pulls without failover: a builder reports a lost source, and the leader runs its batches again | Every builder then fails and repeats its shard, where today it only changes the replica that it asks |

**A failure that this found.** The root now trains in a single task, which has no siblings to be compared with. On a worker with a slow disk it was awaited for the
maximum delay: `scan` took 196 s in the simulation, and 21 to 26 s on a worker that was cut off from the others. With a duplicate after 4 s, that is 6 s and 8 to 9 s.

**Cost.** The leader makes one call per batch, 4,000 at 2B rows, and the collection adds a round of calls. A holder that stalls without being
reported as slow is awaited twice, for at least 4 s by the dispatcher and again by the collection.
