# K980: after a restore, the decision passed over a chunk that had been erased whole

**Found by** [the restore simulation](restore-simulation.md), in 2 of its first 75 seeds with imports.

**Symptom.** A file was removed and erased after the backup, and the catalog was restored. `recover-deletions --apply` succeeded. Afterwards every deletion of the dataset got 503,
"no replica can serve input file", and `--accept-missing-rows` did not drop a file that the backup had as present. The manual promises 409 with the ids, and that option as the way on.

**Cause.** `ChunkRecovery` looked only at chunks with an orphaned successor. A chunk that is erased whole has none. [K805](K805-version-with-erased-file.md) had added a special case for removed files, and only with the option.

**Fix.** The decision asks the replicas which chunks they lack. Each that is lost and has a gap is named, and dropped on request, with or without a successor. The special case is deleted.

**Cost.** One request per worker and decision. At feature level 1, which lacks that request, the decision reads the dataset's input once.

**Test.** `LostDeletionTest.decisionNamesAFileThatWasErasedSinceTheBackup`, both cases of which fail without the fix.
