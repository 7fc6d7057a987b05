# K177: a leader with slow fsyncs kept leading while its requests timed out

**Found by** an independent model tester (core), as a gap in [K17](K17-slow-fsync.md) and [K67](K67-torn-raft-write.md).

**How it showed.** With 1 to 2 s per fsync on the leader alone, 40 to 75% of the status reads of three clients got 503, and the leader never changed.
With 1.5 s on all coordinators, 7 of 9 did.

**Cause.** A read can wait for four flushes of two fsyncs each, but the leader waited 5 s. That limit grew only with the election timeout, which rises only
without a leader. The watchdog deposed a leader only for a single flush of 5 s.

**Fix.** Two parts.

- The leader steps down if it lacked a one-second-old entry in 8 of the last 20 checks, and a majority of the voters without it in none (`FlushLagDetector`).
- Where no faster majority exists, the wait for a commit is five times the latest commit, and at most five times the stall limit.

**Rejected.** Deciding by `TermWriteProbe`: a measurement takes 6 s or more, and raises the timeout of the very election that follows. Comparing the indexes at one instant:
equally slow followers can be a whole flush ahead, and each election on slow disks is long. The first version still counted the leader's old lags once the followers' had left the window,
so the latest check must now show one too.

| Fsync delay | 503s in 35 s (measured, one run each) | Then |
|---|---|---|
| Leader, 0.5 or 1 s | None | Another leader; reads take under 0.2 s |
| Leader, 2 s | One read and one write, during the failover | The same |
| All, 1.5 or 2 s | None | The same leader; reads take up to 12 or 16 s |

**Cost.** One election, also at 500 ms per fsync under load. After a slow commit, a request to a group that then hangs gets its 503 after up to 25 s instead of 5 s.
One slow coordinator still delays each write by up to 1 s.

**Limit.** A second tester slowed all disks to 3 s per fsync. The leader stepped down after 6 s, and the next was elected 85 and 95 s later. Until such a flush ends it equals a hung one,
for which the leader must step down, so the manual states this limit.

**Tests.** `SlowCoordinatorDiskIT.leaderWithTheOnlySlowDiskStepsDown`, `StorageFailureTest.commitTimeoutCoversFourCommitsAsSlowAsTheLatest` and `FlushLagDetectorTest`.
