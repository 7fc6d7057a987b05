# K243: a reachable worker with a failed disk answered from the previous version

**Found by** an independent model tester (core). **Fixed.**

**Symptom.** A worker whose disk failed reads answered from the older version after 9 of 10 acknowledged rollbacks, and from a deleted dataset.

**Cause.** Such a worker sends no heartbeats, so that its files are repaired, but answers queries from other replicas. `VersionLoader` activated a revision only on nodes with heartbeats.

**Fix.** It activates every member, and waits up to 1 s for those that count as down. One that takes longer counts as cut off ([K13](K13-stale-reads-without-time-bound.md)).

**Cost.** While a member is paused, switched off or drops packets, the end of a build, a rollback, a deletion and a change of the retention take 1 s. A refused connection costs nothing.

**Test.** `DownWorkerActivationTest`.
