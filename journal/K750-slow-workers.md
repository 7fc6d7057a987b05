# K750: two slow workers of 30 more than double a night

**Found by** the measurements for the [time table](time-table-0.5.0.md#what-starts-k500), and by an independent model tester (substitute).

**Symptom.** With two workers that shared their core with two busy loops, a night took 144 and 146 s instead of 63, and the queries' p99 was 14 and 5 s instead of 0.7.
`partition` took 36 and 39 s instead of 11, while the other workers were 70% idle.

**Cause.** Almost every query needs a slow worker, and only its holder can read a row file. The one relief is a replacement by a scan of all chunks. The pass did not measure a holder's progress,
so that came only after its calls had been late for most of a minute, or halfway through `shards`, for at most one worker in 20.

**Fix of the build's part.** The leader [measures the holders' speed](holder-replacement.md) in the pass, and replaces all slow ones with one scan, once half of the holders have finished. They then build no shard.
With four of 66 workers at a third of their core, a night took 69 s instead of 48, where 0.5.0 took 122 instead of 54 (measured once each, with other changes). The p99 was 1.05 s.

**Cost.** Two new messages, so the pass measures no progress below feature level 2.

**Test.** `RebuildWorkTest.workersWithAThirdOfTheSpeedGetAtMostHalfTheirPassTasks`. The slow workers run 7 to 12 tasks instead of about 110. It counted the calls for batches, which row files no longer have,
and now counts the same batches in the build's profile. Its rows have 128 dimensions, because a holder needs four slices for a measurement.

**What remains.** A slow holder with fewer than two slices per task slot is not measured. The test's original rows show that in `slowWorkersWithFewSlicesGetAtMostHalfTheirPassTasks`, which is expected to fail.

**An attempt** let such a holder start a scan, from its elapsed time alone. That changed no count on three seeds. Each worker there has three to five slices, of which two start at once, and the slow ones ended the pass
3 to 13 s later than usual. By the time that half of the holders have finished, the rest is below the 8 s that justify a scan. Halving three tasks would take a decision before the pass, without any evidence.
A real holder with so few slices has at most 96 MiB of values.
