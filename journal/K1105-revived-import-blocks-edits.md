# K1105: an import that a restore revives blocks the edits of its dataset

**Fixed.** Found by an independent model tester (final check). No data is lost, and no answer is wrong. Release 0.5.0 does not have it, since its edits ignored open imports.

**Symptom.** An import was open at the backup and aborted afterwards. After the restore, every deletion got 503 with the advice to run `import abort`, in one history for 312 s until that was done.

**Cause.** An edit [searches the open imports](K602-deletion-misses-rows.md). The restored catalog lists this one, but the workers have deleted its files.

**Fix.** If an edit cannot search an import from before the restore, it has the holders read that import's column files, as [a commit does](K36-commit-with-lost-chunks.md). Once every holder of one file replies that it
has no intact copy, the edit aborts the import and goes on. That message exists in 0.5.0, so this works at feature level 1. The manual's restore procedure no longer needs the abort.

| Option | Verdict |
|---|---|
| A restore aborts all open imports | A resumable import whose files exist would lose its progress, and its client's commit may have been the lost one |
| An edit aborts each import that it cannot search | Three workers that restart would end a long import |
| The leader aborts it from the heartbeats | They lag, so the first edits would still get 503 |
| Drop only the lost chunks, as a commit does | A client that resumes would send rows that the edit could not examine |
| **The edit aborts it once all holders of a file deny having it** | Chosen |

**Cost.** While one holder of each lost file is down, the edit still gets the 503 that names `import abort`. If the lost history has moved the files, an edit that precedes their rediscovery aborts an import that could have resumed.
The abort deletes none of those files, which are marked as orphaned.

**Tests.** `UnexaminedRowsTest.importThatWasAbortedAfterTheBackupBlocksNoDeletion`, at both levels, fails without the fix. `restoredImportSurvivesADeletionWhileItsOnlyIntactHolderIsDown` guards the other side. The finder's script passes.
