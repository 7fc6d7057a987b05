# K178: a restored first machine stops the intact group through its worker

**Found by** an independent model tester (core), as a gap in [K73](K73-old-disk-and-configuration.md).

**How it showed.** A cluster grew from one coordinator and one worker on one machine. That machine was restored from an earlier image, and ran alone for some
seconds, in which a schedule was due. Its coordinator then yielded, but its worker made the group's leader reply `recovery_required`. The message's
first advice, to use the latest data directories, did not apply.

**Cause.** The old catalog lists one worker, which therefore confirms the old history ([K1](K1-old-coordinator-copies.md)). It applies commands that the group lacks.

**Why no fix is safe.** Either the machine must commit nothing, or the group must disregard the worker.

1. Until it reaches another node, the machine's disks, configuration and messages equal those of a cluster that never grew and restarts after an outage.
   That cluster must run its schedule and take writes. A partition outlasts any delay, so the copy does the same.
2. Its commits are then real ones. On real processes, it reported its scheduled build as `committed` version 1 with 100 rows, while the group's version 1 had 200 rows
   and another digest. In another run it acknowledged a client's write with 200, and the group stopped in the same way.

So the worker does not merely resemble a witness of lost commits: it is one. A group that continued would drop them silently and reuse their version numbers.

| Rejected | Reason |
|---|---|
| Disregard a minority of the workers | One worker may be the only witness, as in K1 |
| Disregard the history of a sole voter, or one with fewer workers | Hides the acknowledged write above. After a cluster has shrunk, that history is the true one, and the group consists of old copies |
| Disregard commands that no client sent | Clients read and query a scheduled version like any other |

**Change.** The message names the node with the evidence, and the stopped leader as the coordinator for a forced recovery, which keeps all of the group's commits.
On real processes, an import, a build and `verify` then succeeded.

**Failed attempt.** The yielding coordinator advised deleting the worker's `applied-*` file. That works only before the worker's first call, and since nodes
find a leader that polls them, the call came 9 s after the coordinator's exit.

**Tests.** `RestoredMachineTest.acknowledgedWriteOfTheCopyStopsTheGroupUntilRecoveryIsForced`, and `scheduledBuildOfTheCopyDoesNotStopTheGroup`, which is expected to fail.

## 0.5.0: the machine is set aside

The case stays undecidable, but stopping the group saved nothing: the only way on was a forced recovery that dropped the same commits. The applied marker now also
holds the number of workers in the node's catalog. If that is at most half of the leader's, and half of the leader's workers have confirmed its history, the leader
refuses only that node and logs a warning. The node receives no catalog, so it deletes no file.

The rejected rules above fail where this one does not. A single witness of K1 has seen as many workers as the leader, and still stops it. Old copies of the coordinators of a
cluster that has shrunk are not confirmed by the removed workers. "Fewer workers" was too weak, since one removal would then silence every witness.

**Limits.** A marker of an earlier release has no count, and stops the group as before. The copy's acknowledged writes are lost, and their version numbers may recur.
