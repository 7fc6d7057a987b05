# K973: after the loss of an edit file, no later restore could be decided

**Fixed.** Found by an independent model tester (operator).

**Symptom.** A dataset had recovered from [K844](K844-lost-edit-file.md) and passed `verify`. After a later restore, `recover-deletions` got 503 with every option, so the dataset never answered again.

**Cause.** A lost edit file stays listed, and the decision read every listed file in four places.

**Fix.** Each place now does without an unreadable file, and none guesses.

| Use of the file | Without it |
|---|---|
| Its origins, which tell listed edits from lost ones | The origin in a first file is the owner id in its name. Those in a rewritten file are lower, and matter only if an orphaned correction is older than that file |
| Corrections that are later than a lost one | A file with a lower owner id has none, and is not read |
| Deleted ids that are not counted again | The count of pending rows can be too high until the purge |
| Deleted ids that explain a gap in a recovered chunk | The gap is named, and the operator accepts it |

**A lost file with merged or rewritten corrections.** The catalog does not record its origins, so at first the decision still got 503 if an orphaned file had an older correction. A guess could repeat that over a newer one.
But the catalog often shows the commit in another way: it has the import that owned the first file for seven days, and a rewritten section states a listed revision. Such a correction is not lost.
For any other, `--apply` fails with 409 and names its rows, and `--accept-missing-rows` skips it. `--discard` needs no answer. Recording the origins in the catalog would be exact, but needs feature level 2 and grows with every correction.

**Cost.** One failed read per lost file and use.

**Test.** `LostFileTest.decisionAfterARestoreNeedsNoEditFileThatWasLostEarlier`, of which both cases failed before the fix. So did `decisionAfterARestoreNeedsNoRewrittenCorrectionThatWasLost` and `correctionThatALostFileMayHaveIsSkippedOnlyOnRequest`.
