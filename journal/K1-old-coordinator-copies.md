# K1: restored coordinators acknowledged writes before the workers started

**Found in** the project's own records.

**How it showed.** All coordinators started from old copies while the workers were down. A build was acknowledged with the id of a
committed one that the copies lacked.

**Cause.** The first leader waited for evidence for about 3 s, and took silence as consent. Any later leader that had followed it did not
wait at all.

**Fix.** A leader's history is *unconfirmed* until half of the catalog's workers have called without contradicting it, unless its process has
followed a confirmed leader. Until then it appends no command, and status reads get a 503 that says what to do. Heartbeats, queries,
`node list` and `node remove` work; the last is the way out when the workers are gone for good.

| Wait for | Result |
|---|---|
| All workers | One dead worker of 400 would block writes after every restart of the coordinators |
| **Half of the workers** | Chosen. They include a worker of every majority, and a cluster of two zones continues without one |

**What no fix can cover.** If only workers that are still down have applied a lost commit, every running node has the state that it would
have after a plain restart. To exclude that, writes would have to wait for all workers. The cluster stops when such a worker returns. If no
node has recorded the commit, as when all are restored, or the commit was in the last heartbeat interval, nothing can tell.

Neither the catalog nor the configuration adds evidence. The restored catalog is a true earlier state, and a node or a generation that only `cluster.json` has also
results from `init --add` or `init --replace` while the coordinators were down.

**Cost.** After a restart of all coordinators, writes and status reads wait for half of the workers.

**Tests.** `LostHistoryTest.restoredCoordinatorsTakeNoWriteBeforeTheWorkersStart` and `removalOfLostWorkersEndsTheWaitForThem`.

## A stopped leader held its callers

A tester suspected, and `workerFindsRecoveredLeaderBesideTheStoppedOne` confirmed, that `callLeader` never moved past a coordinator that replies
`recovery_required`, although the others had recovered behind a partition. It now tries each coordinator once before it reports that error.
