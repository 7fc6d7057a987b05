# K600: orphaned files were neither scrubbed nor repaired

**Fixed** at feature level 2, except for a loss that no node has noticed. Found in the project's own records ([K254](K254-orphaned-files.md)).

**Symptom.** An orphaned chunk can be the only form of an acknowledged import. Its damaged or lost copies were never replaced, so successive disk faults destroyed it.

**Cause.** The scrubber and repair work from the catalog, which has neither the checksum nor the replicas of such a file.

**Fix.** The scrubber verifies the block checksums of orphaned chunks, column files and edit files. Their holders compare their lists (`OrphanRepair`). If a file lacks a copy in two passes, one repair delay apart,
its first holder verifies its own copy, and sends it as a drain does. Damaged copies are replaced where they are.

| Rule | Reason |
|---|---|
| Two passes | A restart or a purge in progress must cause no copy |
| A pass runs only after the live workers or their orphan reports have changed, or while a copy is missing | Each holder calls every worker |
| A purge leaves an empty file `purged-<owner id>` until the history changes, and no such owner is repaired | Otherwise a worker that has missed the purge would spread the files again |
| Row files and manifests are left out | They have one copy, or can be read only with a catalog |

Listing the files in the catalog was rejected: a name would have to stay out of every later history's reach, and the next restore would lose the list.

**Cost.** With N holders, N² calls once after a recovery and after each change. Repair starts after one to two repair delays. A copy that was made for a worker that later returns stays until the purge.

**A loss that no node has noticed** marks no files, and no fix is possible. If an import is open in the old log and no node has recorded its commit, every disk equals that of a cluster in which the commit was never sent.
Keeping the files there means keeping those of every aborted import. This is the limit of [K1](K1-old-coordinator-copies.md).

**Tests.** In `OrphanedFilesTest`, `damagedOrphanedCopiesAreFoundAndReplaced` and `orphanedFilesSurviveTheSuccessiveLossOfAllTheirHolders` failed before the fix, and `workerThatWasDownKeepsItsFilesThroughRecoveriesAndAPurge` covers the purge.
`filesOfAnUnnoticedLostCommitSurviveTheAbortOfTheirImport` is expected to fail.
