# K1062: after a restore, an erasure was confirmed without a worker that was added after the backup

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** `pending_row_count` reached 0 while that worker was stopped, although it had the deleted rows.

**Cause.** The survey covered the members of the catalog. [K723](K723-late-workers.md) had made decisions wait for the workers of `cluster.json` that a restored catalog lacks, but not erasures.

**Fix.** Those workers count as `unreachable_nodes` until they join or are removed. So they do in `orphan list` and `orphan purge`. Only the leader confirms erasures, so that works at feature level 1.

**Wrong guess.** The first version let each node use its own `cluster.json`. In the tester's script the workers had run since before the addition, so their status showed pending rows without a cause.
At level 2 they ask the leader, and so does a decision about an edit whose commit no running worker has seen.

**Cost.** In a restored cluster, an entry of `cluster.json` whose worker never runs blocks erasures until `node remove`.

**Test.** `ChangedWorkersRestoreTest.erasureWaitsForAWorkerThatTheCatalogLacks`, which fails without the fix.

## A leader with an outdated `cluster.json`

That fix relied on one file, and a restored coordinator is likely to get the copy that was saved with the backup. **Fixed at feature level 2.**

**Fix.** The knowledge of any member counts. Each worker stores a small file for every worker of the catalog that its own `cluster.json` lacks, and deletes it at that worker's removal (`AddedWorkers`).
In a restored or recovered cluster, the leader asks the members for the workers of their `cluster.json` and of those files that the catalog lacks (`UnknownWorkers`). An erasure needs every reply.
The status, the orphan list, the decisions, the first orphan reports of [K723](K723-late-workers.md) and `node remove` use the replies that arrive, so that one silent member cannot block the way on.

| Option | Verdict |
|---|---|
| The union of all `cluster.json` files | Not enough: the manual has the file copied only to the added worker, which is the one that is down |
| The lost catalog in each node's memory | A power loss erases it, and is a likely reason for the restore |
| The worker count in the history marker | Names no worker, so `node remove` could not end the wait |
| Empty marker files with the name | Cannot be damaged, but a removal registers the worker first, which needs its address |
| A file for every worker | Also covers a `cluster.json` that is replaced by an older one, but costs a million files at 1,000 workers |
| **A file for every worker that `cluster.json` lacks** | A cluster without additions writes nothing |

The first two rows were judged by reading. The tests and a run on real processes, with TLS, restart all nodes with files that lack the worker; in that run the erasure waited, and `node remove` completed it.

**Cost.** One new message at level 2, which only a restored or recovered cluster sends. A worker that was added and removed after the backup needs a second `node remove` if some running node still has it in
`cluster.json`, or has missed the removal. The status names it.

**Limits.**

- No fix is possible if no remaining member has a trace of the worker: all were down during the addition, have lost their disks or were copied before it. Their files and messages then equal those of a cluster that
  never had the worker, and such a cluster must confirm the erasure.
- A worker that started with the current `cluster.json` stores nothing. If all of them get an older file later, the name is gone too. The fifth option would cover that.
- At level 1 only the leader's file counts, since a node of 0.5.0 cannot be asked. Another node with an outdated file omits the worker's name from its status.
- For a worker that returned after a removal, see [K1165](K1165-readded-worker.md).

**Tests.** In `ChangedWorkersRestoreTest`: `erasureWaitsForAWorkerThatTheConfigurationOfTheLeaderLacks` and `removalEndsTheWaitForAWorkerThatNoConfigurationHas` fail without the fix.
`erasureIgnoresAWorkerThatWasAddedAndRemovedAfterTheBackup` guards against a needless wait. The variant `AtFeatureLevel1` is expected to fail.
