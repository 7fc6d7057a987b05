# K880: a deleted dataset that a restore brought back served its deleted rows unasked

**Found by** an independent model tester (restore), who tried to break the fix of [K733](K733-worker-copies-undo-deletions.md).

**Symptom.** After a backup, rows were deleted and corrected, and then the dataset was deleted. Step 3 of the restore brought it back with the deleted rows and old values, and asked for no decision.

**Cause.** The edit files are the only record of those edits, and were deleted with their dataset. The copies of the directories predate them.

**Fix.** When a committed edit file loses its dataset, each holder archives it without its values, as `archived-<name>`. If a later catalog has that dataset again, the holder turns the sections that this catalog lacks
into an ordinary orphaned edit file, before it compares its files. The usual decision follows. It needs no message or command, so it works at feature level 1.

The values of a correction must not outlive their dataset. Those rows can therefore only be withheld, as in [K520](K520-removed-corrected-rows.md): the decision names them, and `--accept-missing-rows` deletes them.

| Option | Verdict |
|---|---|
| Say in the manual that the edits must be repeated | Serves deleted rows by default |
| An empty marker per dataset | Could ask for a decision, but not repeat a deletion |
| Keep the files as orphans | Every `dataset delete` would need a purge, and would block `node remove` |
| Restore all archived sections | A correction that the backup has would lose its values, although its copied file has them |

**Wrong guesses.** The first file of a correction has revision 0, so every chunk counted as having it, and the old values were served. The first test also missed that a simulated power loss brings deleted files back.

**Cost.** The ids of a deleted dataset's edits stay on their holders for good, as those of a live dataset do. Archives are not repaired or drained, and a holder whose disk is full writes none,
because the deletion must proceed. So they are lost once all three holders are replaced, like the edits in three lost directories. Release 0.5.0 writes none.

**Tests.** `DeletedDatasetEditsTest.restoredDatasetNeedsADecisionAboutItsLaterEdits`, which fails without the fix, and `restoredDatasetWithoutLaterEditsNeedsNoDecision`.
