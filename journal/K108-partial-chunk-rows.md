# K108: the surviving rows of a lost chunk could not be read by id

**Found by** an independent model tester (operator).

**Symptom.** After a chunk and one row file were lost, queries returned the surviving rows, but `GET /rows/ID` gave 503 for them. That route is the only way to export them.

**Cause.** `RowFetcher` knew only the chunk's own file, and not its partial file.

**Fix.** It shares `ChunkCopies` with the row reads of searches, which selects the partial file and refuses its placeholders.

**Cost.** None.

**Test.** `PartialChunkRowTest`.
