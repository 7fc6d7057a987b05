# K1041: after a restore, a file that a lost edit had missed served a deleted person

**Found by** an independent model tester (changes). It is a remainder of [K1024](K1024-restore-loses-removed-file-mark.md), and has one cause with [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** A file was removed and dropped, and one of its persons was deleted. The restored catalog listed the file, and a copy or a stopped worker had its chunks. After `recover-deletions --apply`, the person was served.

**Cause.** An edit protects files in two ways: by the ids in its file, and by the states of files in the catalog. A restore loses the states, and the decision repeated only the ids. The filter is not kept, so it cannot be evaluated again.

**Fix.** An edit file now has the facts behind those states too (`EditScope`): the ids of the files that the edit could not examine, and a hash of the fingerprint of each file with an edited row.
`--apply` serves no row of a listed file that a lost edit may concern without naming its rows (`UnexaminedFiles`).

The decision fails with 409 and names the file. `--accept-missing-rows` deletes its rows. `--discard` keeps them, and the operator repeats the edits.
At first, a file that the restored catalog has as removed was emptied unasked ([K1102](K1102-decision-empties-version.md)).

An edit without matches used to leave no file. It now leaves a deletion of no row, if a file was dropped that the last edit has not recorded.

| Option | Verdict |
|---|---|
| Mark the retained removed files at a recovery | Refuses their import, but the versions and a file that was present still serve the person |
| Delete the rows of a present file unasked | A restore can be meant to undo that removal |
| Record only the files that an edit newly marks | A partly deleted file is never marked, and a file can be dropped between the plan and the commit |
| Keep the filter | It names the person |

**Cost.** Up to 2 bytes per dropped file and 8 per edited file in each edit file (calculated). An edit without matches reads the last edit file if a file was dropped, and one that leaves a file waits for its acknowledgement.
A [lost edit file](K844-lost-edit-file.md) cannot be restored if some files were dropped before its edit and others since.

**Limit.** The scope needs feature level 2, both at the edit and in the restored catalog's decision if that is to refuse later imports.

**Test.** `UnexaminedRowsTest.fileThatALostDeletionHasMissedIsNotServed`, of which all three cases failed before. Its variant at feature level 1 is expected to fail.
