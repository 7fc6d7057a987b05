# K1105: an import that a restore revives blocks the edits of its dataset

**Open.** Found by an independent model tester (final check). No data is lost, and no answer is wrong. Release 0.5.0 does not have it, since its edits ignored open imports.

**Symptom.** An import was open at the backup and aborted afterwards. After the restore, every deletion got 503 with the advice to run `import abort`, in one history for 312 s until that was done.

**Cause.** An edit [searches the open imports](K602-deletion-misses-rows.md). The restored catalog lists this one, but the workers have deleted its files.

| Option, not built | Doubt |
|---|---|
| A restore aborts all open imports | A resumable import whose files exist would lose its progress, and its client's commit may have been the lost one |
| An edit aborts each import that it cannot search | Three workers that restart would end a long import |
| Abort it once all its holders report the files as absent | Probably right; it needs their reports of the new history |

The manual's restore procedure now has the abort.

**Test.** `UnexaminedRowsTest.importThatWasAbortedAfterTheBackupBlocksNoDeletion` is expected to fail.
