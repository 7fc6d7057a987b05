# K1143: ids that an export had omitted counted as lost rows

**Found by** an independent model tester (operator).

**Symptom.** A dataset came from an export that omitted the ids 30 to 39. Its rows 40 to 49 were erased after a backup. After the restore, `--apply` failed with "lack the ids 30 to 49", and so did builds, although no row was lost.

**Cause.** A range that no successor spans was excused only if edits had deleted all its ids. The dataset has no edit for the ids that its chunks never had, and the catalog records only their number.

**Fix.** If the unexplained ids are no more than the chunk lacks, `GapFinder` loads the ids of the successors. With those that later lost edits have deleted, they must be exactly as many as the chunk's live rows.
Each counted id is a live row of the chunk, so a loss cannot be offset. An unreadable file keeps the refusal.

Comparing only the number of unexplained ids with the number of absent ones was rejected: the absent ids can lie within a successor while as many real rows are lost beside it.

**Cost.** The deciding node, or the leader, loads the successors of such a chunk. No message or format changes.

**Tests.** `RestoredErasureTest.idsThatAnExportHasOmittedAreNoLostRows` and `lostRowsBesideOmittedIdsAreReported`.
