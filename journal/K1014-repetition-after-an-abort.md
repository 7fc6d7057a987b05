# K1014: repeating an import that a deletion had aborted restored the person

**Found by** an independent model tester (history). It is a remainder of [K602](K602-deletion-misses-rows.md).

**Symptom.** A command is killed after it has stored rows of a person. The person's deletion aborts its import. The repeated command appended the whole file without a message, since only a running command learns why its import was aborted.

**Fix.** The aborted import keeps the content prefixes of the files with a match. A new import with one of them is refused, unless the dataset holds that file by then, or duplicates are allowed. That needs feature level 2.

Refusing only the idempotency key of the aborted import would work at level 1, but a directory that has grown meanwhile has another key.

**Limits.** The record ends with the import's key, seven days after its last use. A file of which no matching row was stored at the edit is a new file, as if its import had begun later. The same holds for a re-encoded copy.

**Cost.** Opening an import of files reads the latest catalog first.

**Test.** `FileStateTest.fileOfAnImportThatADeletionHasAbortedIsRefused`.

## A deleted dataset

The record outlived `dataset delete`: the first import into a namesake passed, and a later one with that file was refused for an edit of the deleted dataset. A model found this by reading.
The deletion now clears the records, as it forgets all other edits of files. The test is `FileStateTest.refusalAfterAnAbortEndsWithItsDataset`, which failed before.

## An import that can never commit

The same tester found that an abandoned import with another type for the filter's attribute made every such edit fail with status 500. The edit now skips an import whose schema contradicts the dataset's.
The test is `FileStateTest.openImportWithAnotherAttributeTypeBlocksNoDeletion`.
