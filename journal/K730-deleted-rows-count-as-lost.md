# K730: builds failed for a lost chunk although only deleted rows were missing

**Found by** an independent model tester (core).

**Symptom.** Every build failed with "1 of its 900 rows are missing", and that row was deleted.

**Cause.** Builds read only complete chunks. The compaction can use the partial file, but waits while an older version has the row, and a failed build retires none.

**Fix.** For a chunk with deletions, builds and refills read its partial file if that has the checksum of the live rows (`SourceFiles.readChunk`).

**Options.** Compacting regardless of the readers would end a version, even a pinned one, because of an absent file.

**Cost.** Each read of a partial file hashes all of it first. Until the compaction, `verify` still reports the chunk and lists the deleted ids, and scans and deletions still need the chunk.

**Tests.** `LostFileTest.buildReadsALostChunkOfWhichOnlyDeletedRowsAreMissing` and `buildFailsIfALostChunkWithDeletionsLacksALiveRow`.
