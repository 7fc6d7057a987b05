# K842: an export succeeded with a part that no restore accepts

**Found by** an independent model tester (core).

**Symptom.** A backfill of 800 bytes for 700,000 rows gave a part of 594 MB. The restore refused it, since its limit is 512 MiB.

**Cause.** An export has one part per chunk, a correction could enlarge a chunk without a bound, and only the restore checked the size.

**Fix.** From feature level 2 on, such a chunk is split before an export opens ([K740](K740-correction-memory.md)), and merges are bounded ([K840](K840-merge-exhausts-heap.md)).
Below that level, `PartEncoder` refuses a part whose estimated or real size exceeds the limit, and names the remedy.

**Options.** Several parts per chunk would also have worked at level 1, but builds need the split anyway.

**Cost.** None. An existing export with such a part stays unrestorable, although pandas reads it.

**Test.** `LargeCorrectionTest.exportRefusesAPartThatNoRestoreAcceptsBeforeTheUpgradeIsFinalized`, which enlarges only the size in the catalog.
