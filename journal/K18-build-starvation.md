# K18: a saturating query load starved a build

**Found in** the project's own records ([processor-shares](processor-shares.md)).

**Symptom.** On 40 machines a build stood at 25% after 438 s. On one machine it took 10 to 12 times as long as without load.

**Cause.** Searches lost their priority only above a share of the whole core. Messages and the kernel took so much of it that a saturated worker's searches stayed below that share.

**Change** (`f6f3239`). Runnable build threads are entitled to a quarter of the searches' processor time. [rebuild-under-load](rebuild-under-load.md) has the failed
attempt with a half, and the runs on 40 machines, where a build beyond saturation took 2.7 and 3.1 times as long as without load.

**Rerun.** Two one-core workers with 1M rows; 128 clients send kNN queries with k=1,000 without a pause, from 20 s before the rebuild. Measured in three
alternating runs, on a 32-core machine that otherwise ran only [K19's script](K19-worker-loss-under-load.md), on other cores. The commits differ in `f6f3239` and all later fixes, so no
figure is the effect of one change.

| | `89945c8` | `5ede982` |
|---|---|---|
| Rebuild without load, s | 5.2, 3.4, 4.2 | 3.6, 3.2, 3.2 |
| Rebuild under the load, s | 32, 31, 25 | 20, 21, 22 |
| Ratio; the script's limit is 10 | 6.1, 9.2, 6.1 | 5.5, 6.6, 6.8 |
| Answers a second, over the whole load | 127, 124, 131 | 60, 54, 49 |
| Refusals a second | 830, 860, 670 | 2,950, 2,800, 2,920 |

The loaded build takes a third less time. But the old commit passes the script too, and the ratios overlap.

**A regression.** Under this overload the cluster answered less than half as many queries. The clients repeat a refused query at once, and the HTTP threads that refuse it run at the normal
priority: they took 47 to 77% of each core, against 29 to 49% in 0.3.0. The reservation made that worse. It demotes searches while the compiler or a build is behind, and the time
that they give up went to refusals instead. With only the demotion switched off, the answers doubled.

**Fix.** [K19's queue](K19-worker-loss-under-load.md) holds the requests above the limit without using a processor. For clients that exceed the queue or outlast it, a node that sends over 100 refusals a second
pauses each refused connection for up to 1 s. The refusal is sent at once, so a client that obeys `Retry-After` is not delayed.

| Measured, on 4 unshared cores each | Rebuild under load, s | Ratio; the limit is 10 | Answers a second | Refusals a second |
|---|---|---|---|---|
| 0.3.0, with a record of every reply | 54 | 11.6 | 86 | 1,270 |
| `79d2040`, with that record; without it | 33; 24 | 8.9; 6.4 | 37; 44 | 2,850; 3,390 |
| `79d2040` without the demotion | 30, 35 | 6.7, 9.1 | 80, 79 | 2,060, 1,710 |
| Fixed | 13, 13, 16 | 3.1, 3.0, 4.4 | 135, 115, 120 | 0 |

The script's 128 clients all fit into the queue. With 1,000 clients, one run each, the rebuild took 35 s before and 16 s after, which is 8.6 and 4.2 times its idle time. Answers rose from about 21 to 59 a second,
and refusals fell from about 2,500 to 540.

**Cost.** During such an overload, any request on a paused connection waits up to 1 s. A client that opens a new connection for each attempt is not slowed.

**Tests.** `RefusalThrottleTest.clientThatRepeatsAtOnceIsRefusedAtTheLimitedRate` fails without the pause. `BackgroundReservationTest.runnableBackgroundGetsAQuarterOfTheSearchTime` checks the
reservation, and `BackgroundThreadsTest` its input.
