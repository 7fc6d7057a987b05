# K881: `orphan export` wrote the deleted rows of a compacted chunk

**Found by** an independent model tester (restore), who tried to break the fix of [K726](K726-deleted-rows-in-orphans.md).

**Symptom.** A dataset that the backup lacked had two deletions, of which a compaction had erased the first. After the restore, the rewritten chunk was exported with the rows of the second, without `--include-deleted-rows`.

**Cause.** The check assumed that only an edit with a higher owner id can concern a file. A compaction, a merge or a split gives old rows a new owner.

**Fix.** Any orphaned edit file refuses the export. Comparing the dataset keys in the names would refuse less, but the API does not show them, and would need a second rule for imported chunks.

**Cost.** An import that followed the last lost edit needs the option too.

**Test.** `OrphanCommandsIT.compactedChunkWithDeletedRowsIsNotExported`, which fails without the fix.
