# K175: running workers never found coordinators that had all moved

**Found by** an independent model tester (operator).

**How it showed.** One coordinator's disk was moved to another machine and recovered by force, and the others were replaced. The workers kept running. Writes and status reads got
503, since half of the workers had not called, while `node list` showed them as alive. Only their restart ended it.

**Cause.** A node knew only the addresses in the `cluster.json` of its start, and those in its catalog. The leader's heartbeat poll reached it, but did not name the leader.

**Fix.** The poll carries the leader's address. A node tries it once it has had no leader for 8 s. Until half of the workers have called, the leader also polls the timed-out
nodes, ten per pass. The remaining running nodes then find the new addresses in the catalogs of their peers.

**Beside [K143](K143-test-restore.md).** The polls of a restored copy are refused before they reach a handler, unless its `cluster.json` lists the worker. Even then, the delay keeps
the worker from calling the copy during an election of its own cluster.

**Rejected.** Reading `cluster.json` again would act on a file that is half copied or not yet meant for that node, and does nothing if it was not copied.

**Limit.** A node that starts later with a file that lists no present coordinator has no catalog, and is no longer polled. It needs the current file. `MovedCoordinatorTest.lateWorkerFindsTheLeader` is expected to fail.

**Cost.** An address per poll, and up to 20 connection attempts per second to dead nodes while the history is unconfirmed.

**Test.** `MovedCoordinatorTest`. The longer poll changed the random draws of `VerifyTest.versionWithoutIntactRowFilesIsValid`, whose client then abandoned its first
attempt and missed that report. It now makes one attempt.
