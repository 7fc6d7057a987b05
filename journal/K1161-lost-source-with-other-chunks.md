# K1161: the source of a lost import undid a deletion if it had other chunk boundaries

**Found by** an independent model tester (operator). It is a remainder of [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** A restore lost an import, and one of its persons was then deleted. The next nightly import had one more file, and appended the unchanged source with that person.

**Cause.** The edit recorded chunk checksums. The chunk size depends on the row count of the whole command and on the number of workers, so other boundaries are the ordinary case.

**Fix.** For each matching orphaned chunk, the edit also records a hash of two adjacent vectors: the first matching row and its neighbor (`RowPairHashes`). Before a commit, the workers search the new files for those pairs,
also across chunk boundaries (`RowPairScanner`). An edit that follows this search finds the rows in the open import, and aborts it.

| Option (only the last was built) | Verdict |
|---|---|
| The hash of the row's vector | A placeholder vector of a deleted person would refuse unrelated files for ever |
| The hash of its vector and its values | They have different holders, and a copy with other columns would escape |
| Search during the upload | Misses an edit between the upload of a chunk's rows and that of its columns |
| Fixed chunk boundaries | Changes the parallelism of all imports, and does not bind other clients |
| **Two different adjacent vectors, searched at the commit** | Chosen. A chunk whose vectors are all equal, such as one of a single row, has the hash of that vector |

**Cost.** One more hash per matching chunk, and two messages of feature level 2. In a dataset with such hashes, and only there, every commit reads its new rows once more on the workers. That was not measured.

**Open.** A source that lacks one row of each pair counts as another file, even if it has further edited rows.

**Test.** `LostImportTest.editAfterTheRestoreRefusesTheSourceWithOtherChunkBoundaries`, whose five cases failed before.
