# K750: two slow workers of 30 more than double a night

**Found by** the measurements for the [time table](time-table-0.5.0.md#what-starts-k500), and by an independent model tester (substitute). Open.

**Symptom.** With two workers that shared their core with two busy loops, a night took 144 and 146 s instead of 63, and the queries' p99 was 14 and 5 s instead of 0.7.
`partition` took 36 and 39 s instead of 11, while the other workers were 70% idle.

**Cause.** Almost every query needs a slow worker, and only its holder can read a row file. The one relief is a replacement by a scan of all chunks, and `TaskDispatcher` lists at most
one worker in 20 for that.

**Why it is open.** No fix was attempted. It belongs to one redesign with K500, [K751](K751-hedge-feedback.md) and [K753](K753-replacements-without-a-fault.md). Removing the hedges made it worse.

**Test.** `RebuildWorkTest.workersWithAThirdOfTheSpeedGetAtMostHalfTheirPassTasks` is expected to fail. It covers the build's part, not the queries' latency.
