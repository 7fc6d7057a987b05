# K1042: the rows of an import that a restore had lost escaped deletions

**Found by** an independent model tester (operator). It is a remainder of [K726](K726-deleted-rows-in-orphans.md).

**Symptom.** A file was imported after the backup, and one of its persons was deleted. After the restore and `--apply`, the nightly import appended the file with that person.
And if a deletion after the restore matched no listed row, `orphan export` wrote that person's rows without a question.

**Cause.** The file's identity and its state were lost with the catalog. A deletion without matches left no record.

**Fix.** The edit file has [a hash of each edited file](K1041-rows-that-a-lost-edit-lacks.md). `--apply` records those that the dataset does not know, and an import of such a file is refused unless duplicates are allowed.
If the file was imported again before the decision, that fails with 409, like for a file that the edit has missed.
While workers report orphaned files, an edit without matches leaves a deletion of no row, unless another edit is pending. The orphaned files block its erasure, which refuses their export. Its `pending_row_count` is 0, since nobody has counted their rows.

**Cost.** One hash in the catalog per lost, edited file.

**Tests.** `UnexaminedRowsTest`: `sourceOfALostImportDoesNotUndoItsDeletion` and `deletionWithoutMatchesConcernsTheOrphanedFiles` failed before.

## Remainders

| Case | Fix |
|---|---|
| The source is re-encoded | The edit file also has a hash of the file's vector digest, which the commit compares |
| An edit after the restore concerns a lost import | While workers report orphaned files, they evaluate the filter on their orphaned column files. The catalog records the row checksums of the matching chunks before the edit (`LostImportGuard`), and the commit refuses a file with such a chunk |
| An export omitted the hashes | The manifest has them |
| A purge and a second restore forgot them | The edits that `--apply` repeats have them in their own files |

**Rejected.** Refusing every lost file after any edit, like a [removed one](K602-deletion-misses-rows.md). It needs no search, but would stop the import of all lost files, which is the ordinary step after a restore.
Failing an edit while holders of orphaned files are down: an erasure would then depend on rows that no query serves.

**Cost.** Eight more bytes per edited file in an edit file. While orphaned files exist, each filtered edit calls all workers, which read their orphaned columns, and waits for a paused one until it counts as down.
In the simulation, one deletion with and without the orphaned files of two small imports took 82 and 65 ms, and with a paused worker 8.7 and 8.6 s. Large ones were not measured.
The corrected source of a lost import, and the files of `orphan export --include-deleted-rows`, need `--allow-duplicates` if they have the edited vectors. A [lost edit file](K844-lost-edit-file.md) of `--apply` with such hashes cannot be restored by repeating the edit.

**Open.**
- An edit after the purge. No fix is possible short of refusing every file: the catalog, the rows and the checksums of the import are gone, so its source is indistinguishable from a new file.
- An edit after the restore knows only chunk checksums and [pairs of rows](K1161-lost-source-with-other-chunks.md), because an orphaned chunk records neither its file nor the file's other chunks. It misses files that the lost history has merged or compacted,
  and chunks whose holders are all down. Its record is in the catalog alone, so a second restore loses it. `--replace-by` does not search orphaned files.
- A file that [has no vector digest](K603-reencoded-copy.md) is recognized by its bytes alone, and so is one whose vectors the restored dataset has too.
- Feature level 1 records nothing, since release 0.5.0 cannot read the records.

**Tests.** `LostImportTest`, and in `UnexaminedRowsTest`, `reencodedSourceOfALostImportDoesNotUndoItsDeletion` and `sourceOfALostImportDoesNotUndoADeletionAfterTheRestore`. All failed before.
The variant for level 1 and `LostImportTest.editAfterThePurgeRefusesTheSource` are expected to fail.
