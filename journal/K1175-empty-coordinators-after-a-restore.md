# K1175: after a restore, coordinators with empty disks led an empty catalog

**Narrowed.** Found by an independent model tester (final check), by chance in a random history.

**Symptom.** A cluster was restored and adopted. Then all coordinators lost their disks, and started as usual. They answered 404 for the dataset, created tokens and wrote an empty backup. Without the earlier restore they stop. The workers kept their files.

**Cause.** An empty coordinator takes the cluster id of `cluster.json`. The workers have adopted another one, so their connections are refused, and none can show a lost commit.

**Fix.** The refusal is the evidence. A leader with the original cluster id and no worker in its catalog serves nothing once it has refused a configured node of another cluster. The first worker with its own id ends that, so a new cluster still starts beside a stale node.
No message changes, so it works at feature level 1.

| Option | Verdict |
|---|---|
| A catalog without workers serves nothing | Also stops every new cluster until its first worker runs |
| The coordinators adopt the workers' id | They have no catalog for it, and adoption is the operator's decision |

**Limits.** As in [K1](../docs/known-issues.md#limits), a worker must run and have called. One worker that has lost its disk too makes it a new cluster, as when one machine hosts it and the only coordinator. Another tester showed both on real processes,
and that a restore then returns all rows. Waiting for half of the configured workers would narrow the second case; it was not tried.

**Test.** `LostHistoryTest.emptyCoordinatorsOfARecoveredClusterAnswerNoRequest` got 404 without the fix. The finder's script passes with one and with three coordinators. `emptyCoordinatorsAnswerNoRequestBesideOneEmptyWorker` is expected to fail.
