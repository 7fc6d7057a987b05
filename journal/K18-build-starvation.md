# K18: a saturating query load starved a build

**Found in** the project's own records ([processor-shares](processor-shares.md)).

**Symptom.** On 40 machines a build stood at 25% after 438 s. On one machine it took 10 to 12 times as long as without load.

**Cause.** Searches lost their priority only above a share of the whole core. Messages and the kernel took so much of it that a saturated worker's searches stayed below that share.

**Fix** (`f6f3239`). Runnable build threads are entitled to a quarter of the searches' processor time. [rebuild-under-load](rebuild-under-load.md) has the failed
attempt with a half, and the runs on 40 machines, where a build beyond saturation took 2.7 and 3.1 times as long as without load.

**Cost.** Under saturation, searches give that time to the build.

**Test.** `BackgroundReservationTest.runnableBackgroundGetsAQuarterOfTheSearchTime` checks the rule, and `BackgroundThreadsTest` its input. No test checks the
slowdown of a real build, which is a time.
