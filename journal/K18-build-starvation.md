# K18: a saturating query load starved a build

**Found in** the project's own records ([processor-shares](processor-shares.md)). **Improved, but not shown to be fixed:** the margin on one machine is small.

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

**Cost.** Under this overload the cluster answers **less than half as many queries.** The reservation alone cannot explain that, since it takes a fifth of the time, during half
of the load. These clients repeat a refused query at once, so the additional refusals may be using the cores. Neither the cause nor the commit was isolated.

**Test.** `BackgroundReservationTest.runnableBackgroundGetsAQuarterOfTheSearchTime` checks the rule, and `BackgroundThreadsTest` its input. There is no expected failure: the
slowdown of a real build is a time, and the simulation has no competition for processors.
