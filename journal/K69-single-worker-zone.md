# K69: the only worker of a second zone was needed for every write

**Found by** an independent model tester (zones).

**How it showed.** A fourth worker was added, in a zone of its own, to three in one zone. While it was down or full, imports got 503 and builds
waited. No message mentioned a zone.

**Cause.** `Placement` required two zones as soon as two existed.

**Fix.** A write needs two zones only if at least two workers are outside the largest zone. New files still prefer the single worker, and
repair gives it the others, within the load limit that already applied to a third zone. A write that lacks its second zone says in which zone
further workers would not help.

Accepting one zone whenever the other has no live worker with space was not built. It would drop the promise of two zones exactly when a whole zone
fails, whereas this rule gives it up only where it contradicts the promise that one faulty worker stops no write.

**The zone alert stayed at 0 when a zone's only worker was dead** (an untried lead of the testers). With nowhere to move them, the dead worker's replicas
stayed listed and counted. They now count only until the repair delay has passed.

**Cost.** In such a cluster, a file that is written while the single worker is unavailable is in one zone until repair.

**Tests.** In `SmallClusterTest`: `onlyWorkerOfTheSecondZoneStopsNoWrite` and `filesLackAZoneOnceItsOnlyWorkerIsDownForTheRepairDelay`.
