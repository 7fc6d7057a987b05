# K731: one lost edit file blocked the restoration of every chunk with id gaps

**Found by** an independent model tester (core).

**Symptom.** A chunk stayed lost although the row files had all its rows. The lost edit was erased, and concerned another file.

**Cause.** The restorer loaded all edits of the dataset first, to reject the erased rows that old row files can have.

**Fix.** It goes on without an unreadable edit. The checksums prove a complete result. A partial file is stored only if every unreadable edit is erased.

**Options.** Skipping all erased edits would accept erased rows from a disk that is brought back. An id range per deletion would need a new catalog field.

**Cost.** The edit files are fetched one after another.

**Test.** `LostFileTest.chunkWithGapsIsRestoredWithoutTheFilesOfErasedEdits`.
