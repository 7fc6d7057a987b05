# K1104: during an earlier erasure, `orphan export` wrote a person who was deleted after a restore

**Found by** an independent model tester (changes). It is a remainder of [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** The backup had an erasure that awaited its confirmation. After the restore, a deletion matched only rows of a lost import, and their export did not need `--include-deleted-rows`.

**Cause.** An edit without matches left no record while any edit was unerased, since that one seemed to mark all orphaned files. But a released edit concerns only owners below its release id, and thus no import since the backup.

**Fix.** An edit that was released before the recovery no longer counts.

**Cost.** One more deletion of no row after such a restore.

**Test.** `UnexaminedRowsTest.deletionWithoutMatchesConcernsTheOrphanedFilesDespiteAnEarlierErasure`, which failed before.
