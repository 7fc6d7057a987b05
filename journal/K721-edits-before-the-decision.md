# K721: deletions matched uncorrected values before `recover-deletions`

**Found by** an independent model tester (operator).

**Symptom.** A restore lost the correction of `p8` to `p9`. Before the decision, `delete-rows` and `--replace-by` of `p8` deleted the rows of `p9` for good, and a deletion of `p9` found none.

**Cause.** Only corrections consulted `LostEdits`. Deletions, their dry runs and replacing imports evaluated their filter on the restored values.

**Fix.** `EditCommitter.findMatches`, through which all three pass, throws 503 while the dataset is undecided. The import stays open, so its commit can be repeated.
The decision itself selects rows by id, which no correction changes.

**Cost.** These requests also wait for workers that have not reported since the recovery.

**Test.** `UndecidedDatasetTest.deletionsAndReplacementsDoNotMatchOldValues`.
