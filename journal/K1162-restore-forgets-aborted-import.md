# K1162: a restore forgot that an edit had aborted an import

**Found by** an independent model tester (operator).

**Symptom.** A deletion [aborted an open import](K602-deletion-misses-rows.md), whose file was then refused. After a restore and `--apply`, that file was appended with the deleted person.

**Cause.** Only the catalog entry of the aborted import had the file's fingerprint. A deletion that matched no committed row left no edit file at all.

**Fix.** A filtered edit adds the hashes of such files to its edit file, unless a listed edit has them, and leaves a deletion of no row if it has no matches. `--apply` records them like those of [lost imports](K1042-lost-import-undoes-deletion.md).
The hashes come from the catalog, not from the request, so that an attempt on another node records the aborts of a failed one.

**Cost.** After the restore, the refusal does not end after seven days. For seven days after an abort, a filtered edit loads the edit files back to the one with the hashes.
That file, [if it is lost](K844-lost-edit-file.md), cannot be restored by repeating the edit. It needs feature level 2.

**Open.** The import has no vector digest yet, so only its bytes are recognized. The repetition by `--apply` has the hashes only if the lost edits have rows of a lost import, so a purge and a second restore of the older backup can forget them.

**Test.** `LostImportTest.sourceOfAnAbortedImportIsRefusedAfterARestore`, whose four cases failed before.
