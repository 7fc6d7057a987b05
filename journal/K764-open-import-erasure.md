# K764: an erasure was confirmed while an interrupted import kept the row

**Found by** an independent tester (access).

**Symptom.** An import was killed, and repeated after its directory had grown. After a deletion, `pending_row_count` was 0, but three workers had the row's vector,
label and person in the chunks of the first import.

**Cause.** The second command had another key, so the first import stayed open. `ErasureMonitor` waited for the committed chunks and for the files that the
catalog does not list. The chunks of an open import are neither.

**Fix.** An open import with stored chunks blocks an edit by the same rule as a garbage file of that import: it has the same dataset name, and was opened before the
edit's release. The status lists it in `blocking_imports`. After an abort its files are garbage, and block until they are deleted. The leader checks this
before it proposes, so it works at feature level 1.

**Cost.** The cluster keeps no filter, so an unrelated import of that dataset delays the confirmation too: until it ends, or has been idle for 6 hours.
Aborting such imports automatically was rejected, since it would discard the work of a running one. The edit itself now aborts an import that has the row ([K602](K602-deletion-misses-rows.md)).

**Test.** `ErasureTest.openImportBlocksTheErasureUntilItsChunksAreDeleted`, which fails without the fix.
