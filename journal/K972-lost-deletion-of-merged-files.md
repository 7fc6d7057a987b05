# K972: the recovery from a lost deletion made its rows importable again

**Fixed.** Found by a model, in a test of the recovery from [K844](K844-lost-edit-file.md).

**Symptom.** A deletion had emptied one of 64 merged files, and its edit file was lost. After `remove-file --lost-chunk`, all 64 had the state `removed`, whose copy a plain import appends. That would restore the deleted rows.

**Cause.** Only the edit file tells which merged file has the deleted rows. An unreadable correction counted against its whole id range, but an unreadable deletion against no file.

**Fix.** While a deletion of a merged chunk is unreadable, all its files count as edited.

**Cost.** Importing them again needs `--allow-duplicates`, as for any edited file. Their state speaks of a correction.

**Test.** `LostFileTest.mergedFilesWithALostDeletionAreRemovedAsEdited`, which failed before the fix.
