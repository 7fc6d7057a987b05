# K168: an unconfirmed leader exported no cluster metrics

**Found by** an independent model tester (operator). [K1's fix](K1-old-coordinator-copies.md) caused it.

**Symptom.** All coordinators restarted, and most workers did not. Writes were refused and 23 files were unavailable, but no documented alert fired.

**Cause.** `ClusterMetrics` read the nodes, datasets, builds and schedules before it added any series. Such a leader refuses the last three reads.

**Fix.** The series of nodes and files are added first. A new alert names a leader without the build series, which is one that takes no writes.

**Cost.** A leader that steps down during a scrape may export its last view of the nodes once.

**Test.** `MonitoringTest.exportsTheStateOfTheClusterOnTheLeader` fails without the fix. It had expected no `gngtree_blobs` series after any refused read, and now expects that only if the nodes cannot be read.
