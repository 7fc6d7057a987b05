# K1042: the rows of an import that a restore had lost escaped deletions

**Found by** an independent model tester (operator). It is a remainder of [K726](K726-deleted-rows-in-orphans.md).

**Symptom.** A file was imported after the backup, and one of its persons was deleted. After the restore and `--apply`, the nightly import appended the file with that person.
And if a deletion after the restore matched no listed row, `orphan export` wrote that person's rows without a question.

**Cause.** The file's identity and its state were lost with the catalog. A deletion without matches left no record.

**Fix.** The edit file has [a hash of each edited file](K1041-rows-that-a-lost-edit-lacks.md). `--apply` records those that the dataset does not know, and an import of such a file is refused unless duplicates are allowed.
If the file was imported again before the decision, that fails with 409, like for a file that the edit has missed.
While workers report orphaned files, an edit without matches leaves a deletion of no row, unless another edit is pending. The orphaned files block its erasure, which refuses their export. Its `pending_row_count` is 0, since nobody has counted their rows.

**Cost.** One hash in the catalog per lost, edited file.

**Open.** Only the same bytes are recognized, and an export of the dataset omits the hashes. A lost file that no edit has matched leaves none, although a deletion after its removal or after the restore may concern it:
such a deletion precedes the import, as for any new file. Feature level 1 records nothing.

**Tests.** `UnexaminedRowsTest`: `sourceOfALostImportDoesNotUndoItsDeletion` and `deletionWithoutMatchesConcernsTheOrphanedFiles` failed before. The variant for level 1, `reencodedSourceOfALostImportDoesNotUndoItsDeletion` and `sourceOfALostImportDoesNotUndoADeletionAfterTheRestore` are expected to fail. No fix of the last two was tried.
