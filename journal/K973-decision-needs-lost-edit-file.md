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

**What remains.** If the lost file had merged or rewritten corrections, and an orphaned file has an older correction, the decision still gets 503. The catalog does not record which origins a merged file has, and a guess could repeat an old correction over a newer one.

**Cost.** One failed read per lost file and use.

**Test.** `LostFileTest.decisionAfterARestoreNeedsNoEditFileThatWasLostEarlier`, of which both cases failed before the fix. `decisionAfterARestoreNeedsNoRewrittenCorrectionThatWasLost` is expected to fail.
