# K157: a coordinator whose reads hang delayed all queries after a restart

**Found by** an independent model tester (core), as the rest of [K148](K148-hung-coordinator-blocks-queries.md).

**How it showed.** All nodes restarted, and the disk of one of three coordinators hung on reads too. Queries got 503 for 135 s.

**Cause.** A [quorum read](K15-queries-without-leader.md) waited for that coordinator in two places. The serving coordinator asked it for a summary of its log, with a
timeout of 2 minutes. And each node asked the coordinators one after the other, with a timeout of 5 minutes.

**Fix.** Only the coordinators that replied to the latest poll are asked for a summary. A node also asks the next coordinator once a read has taken 10 s,
keeps at most one read open per coordinator, and takes the first result.

**Why no older version is served.** A skipped coordinator counts as dead. The summaries and the stored position must still come from a majority of the voters,
and the skipped one's applied revision is still checked if it reports one. Each read that a node accepts began after its start, and its replica only advances.

**Rejected.** Shorter timeouts would fail the replay of a large catalog. Asking all coordinators at once would make each of them encode the catalog in every outage.

**Cost.** If a read takes over 10 s, a second coordinator encodes the catalog too. A node whose whole disk hangs still delays each read by up to two timeouts of 10 s
for its applied revision. The hung coordinator itself may answer no query.

**Tests.** `QuorumReadTest.coordinatorWhoseLogReadsHangIsNotAwaited` and `coordinatorWhoseWholeDiskHangsIsNotAwaited`.
