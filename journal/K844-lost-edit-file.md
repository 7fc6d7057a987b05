# K844: one lost edit file stops the queries of a dataset

**Found by** an independent model tester (core).

**Symptom.** After all replicas of one deletion's file were destroyed, queries and deletions got 503, and a build waited for ever.

**Cause.** The file is the only record of its ids. Without them, a query could return deleted rows, so it must fail.

**Partial fix.** The build now fails and names the imported files that the edit concerns ([K843](K843-lost-column-file.md)). Once those are removed and imported again, a build commits and queries work.
Replicas that are damaged at different positions are now combined by a vote, like those of column files.

**Restoration from the filter.** A deletion, also a dry run, that fails for an edit file now evaluates its filter on the chunks as they were before each unreadable deletion (`EditFileRestorer`).
If the rows have each chunk's 64-bit sum, and their file has the listed name and checksum, it stores that file again. No id and nothing in the catalog changes, so it works at every feature level, and a copy that returns is equal.
A repeated correction does the same. The catalog has no sum of its rows, so it is checked by each chunk's row count and by the file's size and 32-bit checksums, which cover its ids and values.
Neither restores a merged file, or an edit of which some chunks are already erased. A new file for the remaining rows would cover those, but drop ids that a stopped worker may still have.

**A gap,** found by an independent model tester (fixes). A node that had the ids in its cache took the file for readable, and restored nothing. A plan on such workers did not even fail.
The check now reads the replicas, and every dry run makes it, which costs one small read per unmerged, unerased deletion. Test: `dryRunRestoresALostFileThatNodesHaveCached`, which failed before.

**Open.** For those, the recovery changes the ids of intact rows. It now also removes merged files ([K727](K727-lost-merged-chunk.md)), and lets erasures complete ([K846](K846-lost-correction-blocks-erasure.md)).
No node can answer by itself: the filter is not kept, and a count and a 64-bit sum do not determine a set of ids, so any answer could have a deleted row.

**Options that were not built.** The catalog has only a count and a sum of hashes per chunk, which identify one deleted row but not several. A copy on every worker would not have helped the three workers of the report.
Discarding the edit on request needs a new command, which must recompute the live ranges of all later deletions and end each version that was built without those rows.

**Tests.** `LostFileTest.buildWithALostEditFileFailsAndNamesTheFilesToImportAgain` and `editFileIsRestoredFromReplicasThatAreDamagedAtDifferentPositions`.
`repeatedDeletionRestoresItsLostFile` and `repeatedCorrectionRestoresItsLostFile` failed before the restoration. `queriesContinueAfterTheLossOfAnEditFile` is expected to fail.
