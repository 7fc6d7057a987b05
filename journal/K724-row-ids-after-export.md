# K724: a dataset from a recovered cluster's export reused row ids

**Found by** an independent model tester (operator).

**Symptom.** After a catalog restore, new rows got the ids of lost ones, and `recover-deletions --apply` deleted them.

**Cause.** A recovery raised the next row id to at least the epoch times 10^11 ([K100](K100-row-id-reuse.md)). A dataset from an export brings the range of its
source cluster's epoch, so it could be there already.

**Fix.** A dataset that is ahead of the catalog's epoch by some ranges keeps that lead in the new epoch. The lead follows from its next id, so nothing is stored, and
datasets that 0.5.0 has restored are covered. Two restores of one backup get different ranges whenever they get different epochs ([K132](K132-restore-reuses-ids.md)).

**Rejected.** Always moving to the next range gives two restores of one backup the same ids. Raising the epoch above all ranges would work at feature level 1,
but a repeated `--force-recovery` would then no longer raise it.

**Cost.** The rule changes a command, so it applies from feature level 2. A backup from before `finalize-upgrade` still has the bug.

**Test.** `BeginEpochTest`.
Its `datasetFromAnExportGetsANewRangeAtFeatureLevel1` shows the remainder, and is expected to fail.
