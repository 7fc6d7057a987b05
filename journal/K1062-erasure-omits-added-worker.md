# K1062: after a restore, an erasure was confirmed without a worker that was added after the backup

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** `pending_row_count` reached 0 while that worker was stopped, although it had the deleted rows.

**Cause.** The survey covered the members of the catalog. [K723](K723-late-workers.md) had made decisions wait for the workers of `cluster.json` that a restored catalog lacks, but not erasures.

**Fix.** Those workers count as `unreachable_nodes` until they join or are removed. Only the leader decides, so it works at feature level 1.

**Cost.** In a restored cluster, an entry of `cluster.json` whose worker never runs blocks erasures until `node remove`.

**Limit.** Each node uses its own `cluster.json`. One with an outdated file shows the pending rows without that worker's name, and a leader with one does not wait.

**Test.** `ChangedWorkersRestoreTest.erasureWaitsForAWorkerThatTheCatalogLacks`, which fails without the fix.
