# K753: nights without a fault scan the chunks to replace row files

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3). Open.

**Symptom.** At 2 billion rows on 400 workers, three nights without a fault replaced 142, 24 and 39 row files. One such scan raised every worker's reads from 75 to 214 MB/s for 8 s.

**Cause.** `SourcePlanner.monitorBacklogs` replaces the files of a holder that is predicted to delay a pass by more than a fixed estimate of the scan. Healthy holders differ that much in their
rows and task durations, and every worker pays for the scan.

**Why it is open.** No fix was attempted. The same rule is the only relief of a slow holder, so it must change together with [K750](K750-slow-workers.md).

**Test.** `RebuildWorkTest.rebuildsWithoutAFaultReplaceNoRowFile` is expected to fail. Twelve equal workers run up to 20 rebuilds; with each of ten seeds, one of the first four replaced files.
The simulation slows the tasks but not the estimate of the scan, so it shows the rule and not its frequency at scale.
