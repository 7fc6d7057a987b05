# K244: a live worker that could not reach its peers stalled repair

**Found by** an independent model tester (core). **Fixed.** This entry describes the first, partial fix. [Reports of failed fetches](replica-states.md) have replaced it.

**Symptom.** One worker reached the coordinator but no other worker. The files assigned to it stayed under-replicated, and no worker deleted a retired version's row files.
In the simulation, a drain never ended either, and a lost chunk was not restored if that worker was its first replica.

**Cause.** A missing replica counted as viable for as long as its worker was alive and had space. `ChunkRepair` changed the restorer only after an error, and a restorer that reaches nobody reports missing rows instead.

**Fix.** `FetchStallDetector` marks a replica as stalled once it has been missing for a minute in which its worker fetched no file and two other replicas were confirmed. A stalled replica is not viable: repair adds
another worker, and the deletion of row files does not wait for it. As before, a replica is dropped only once enough others are confirmed. A restorer that misses rows, and has reached at most half of the live workers, is replaced.

| Rule | Reason |
|---|---|
| A finished fetch restarts the worker's timeouts | A long queue would otherwise multiply the copies |
| Two replicas must be confirmed | The only source may be the isolated worker, and its rows must not lose their other copies |
| At most six replicas of a file count as stalled | With unreachable sources, every worker would be listed in the end |
| A stalled replica stays listed while the file lacks a zone | Repair would add it again with a new timeout, which would block the deletion of row files |

**Cost.** Each such target delays a file's repair by a minute. A single fetch that takes longer causes a surplus copy. Repair still waits if a file has one confirmed replica and both of its targets are isolated.

**Regression,** found by an independent model tester (cluster). After a healed partition, the failure count kept selecting a restorer that was no replica of the partial chunk. Each attempt then added a replica, which made
the others unconfirmed, so no row file was released and a drain never ended. The count now returns to 0 once a connected restorer is the first candidate.

**A partitioned zone,** found by an independent model tester (cluster). The workers of one zone reached the coordinator and each other, but no other worker, and one of the four died. Its files stayed at two copies for 200 s,
and had six after the partition healed. The stall detection is not enough here: `RepairTargets.findTargetInNewZone` prefers the missing zone even if the file has stalled replicas there, so repair tries one of its workers per minute.
With eight workers in the zone, the files stayed at two copies for all 510 s, and had nine afterwards: by the code, the seventh target never counts as stalled, so no other zone is tried.
All targets stay listed and fetch later, so the surplus copies are a cost of this fix. Not tried: excluding a zone in which the file has a stalled replica.

**Tests.** `UnreachablePeersTest`. Its `lastReplicaIsCopiedAlthoughBothTargetsAreIsolated` and `thirdReplicaIsCopiedOutsideAPartitionedZone` failed with the first fix.

## After six failed targets

**Symptom,** found in the project's own records. With seven isolated workers, a file stayed at two copies for the ten simulated minutes of the test, although a connected, empty worker had joined.

**Cause.** The limit that bounds a replica list also ended the search. The same held for a file in a single zone after three failed targets.

**Fix.** At the limit, the leader replaces the newest failed target with another worker every 30 s. The list keeps its length, and no confirmed replica is dropped. The usual choice, the least loaded worker, would alternate between two isolated ones.

**Cost.** While a source is isolated, one catalog update per 30 s, of at most 2,000 files. With one connected worker among N candidates, the search takes at most N attempts; it was [random](K1117-repair-repeats-failed-targets.md) at first.

**Test.** `replicaIsCopiedAfterAnyNumberOfFailedTargets`, which failed before the fix.
