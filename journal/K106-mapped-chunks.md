# K106: with many chunks, one dead worker made queries time out

**Found by** an independent model tester (core), before the release: 0.3.0 does not have it.

**Symptom.** With 6,000 small files and one of three workers killed, a batch of 256 kNN queries got 503 after 30 s. Release 0.3.0 took 4.3 s on the same busy machine.

**Cause.** [Prefetching](row-prefetch.md) maps a file. A worker keeps 1,024 files open, so above that it mapped and unmapped nearly every chunk in every round, and closing a shared arena
is a handshake with all threads.

**Fix.** Chunks are no longer prefetched. Row files still are, since a worker has about eight per version.

**Cost.** Uncached rows of a chunk are read one after another, as in 0.3.0.

**Test.** `ChunkFileTest.visitingRowsDoesNotMapTheFile`.
