# K602: a deletion misses an open import, and a removed file that no version has

**Open.** Known from the design of deletions.

**Symptom.** The person's rows are back once the import commits, or once the removed file is imported again.

**Cause.** A deletion resolves its filter to the ids of committed rows, and the cluster keeps no filter. The rows of an open import have no ids yet, and the
columns of such a removed file are erased.

**Options.** [One state per imported file](file-state.md#what-remains) has the obstacle for removed files. For an open import, a deletion could abort it or refuse its commit, but daily
deletions would then keep a long import from ever committing. Neither was attempted. Such an import delays the confirmation of the erasure ([K764](K764-open-import-erasure.md)).

**Tests.** `FileStateTest.deletionReachesARemovedFileWithoutAVersion` and `deletionReachesAnOpenImport`, expected to fail.
