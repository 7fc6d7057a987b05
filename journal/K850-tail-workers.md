# K850: `include_unindexed` failed while three workers with adjacent names were down

**Found by** an independent model tester (history).

**Symptom.** With one zone down, or after three repaired losses, some datasets got 503 for good, although every chunk had replicas.

**Cause.** The only candidates for a segment were its owner and two successors in name order, whatever their zones and states.

**Fix.** If fewer than three candidates are unsuspected, three unsuspected workers follow. One worker from each of three zones always follows, which covers the loss of a zone before it is noticed.
The segment's position selects them, so the substitutes are spread and every node chooses the same.

Appending all workers was rejected: a chunk that is really lost would make each query try them all, and every query would order all workers for each segment.

**Cost.** A segment that nobody can load is tried on up to six more workers. The capacity for unindexed rows still counts workers that are down.

**Tests.** `UnindexedRowsTest.lossOfAZoneLeavesTheRowsSearchable` and `successiveLossesOfAdjacentWorkersLeaveTheRowsSearchable`, which fail without the fix.
