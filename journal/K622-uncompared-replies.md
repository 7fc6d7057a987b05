# K622: the independent checker missed two falsifications

Found by [that checker's own test](final-check-0.5.0.md): it did not compare the duplicate of a dry run, nor a row count between a restore and `recover-deletions`.

That checker, and the eight reproduction scripts that needed less load, are not in this repository, and are unchanged.

The repository's checker compares every successful attempt of a deletion or correction. Nothing tested that, so `DeletionCheckTest.duplicateOfADeletionMustHaveTheSameResult` now falsifies a duplicate's revision
and its row count; both are caught. Its workload has no dry run and no restored catalog, so it has neither of the two replies.
