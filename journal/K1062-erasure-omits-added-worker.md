# K1062: after a restore, an erasure was confirmed without a worker that was added after the backup

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** `pending_row_count` reached 0 while that worker was stopped, although it had the deleted rows.

**Cause.** The survey covered the members of the catalog. [K723](K723-late-workers.md) had made decisions wait for the workers of `cluster.json` that a restored catalog lacks, but not erasures.

**Fix.** Those workers count as `unreachable_nodes` until they join or are removed. So they do in `orphan list` and `orphan purge`. Only the leader confirms erasures, so that works at feature level 1.

**Wrong guess.** The first version let each node use its own `cluster.json`. In the tester's script the workers had run since before the addition, so their status showed pending rows without a cause.
At level 2 they ask the leader, and so does a decision about an edit whose commit no running worker has seen.

**Cost.** In a restored cluster, an entry of `cluster.json` whose worker never runs blocks erasures until `node remove`.

**Limit.** A leader with an outdated `cluster.json` does not wait. At level 1, another node with one omits the worker's name.

**Test.** `ChangedWorkersRestoreTest.erasureWaitsForAWorkerThatTheCatalogLacks`, which fails without the fix. `erasureWaitsForAWorkerThatTheConfigurationOfTheLeaderLacks` is expected to fail: neither the catalog nor the configuration of that leader names the worker.
