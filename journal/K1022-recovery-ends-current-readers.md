# K1022: the recovery of a chunk ended builds and versions that had its corrections

**Found by** an independent model tester (operator).

**Symptom.** A build that was submitted after a successful decision failed with "some of its rows were erased or corrected before the recovery". In another run, a version that was committed after the restore was retired, so the latest version went backwards.

**Cause.** If a successor states a higher folded revision than the chunk that it replaces, `ReplaceChunks` assumed a lost correction. Revisions jump at a recovery, so it trusted only the versions from before it.
But the catalog often lists that correction: the lost history only folded it, or it belongs to a neighbour in a merged successor.

**Fix.** If the catalog lists the folded revision, only readers of an earlier revision end. A merged edit that spans a recovery counts for its last epoch only.

The rule changes a command, so it applies from feature level 2. At level 1 the leader proposes a plain compaction instead if no reader must end. **Open at level 1:** that is impossible while a build or an export runs,
or if an older version must be retired too, and no command of that level retires one chosen version.

**Tests.** `RecoveredChunkReadersTest`. Its `versionThatPrecedesALateRecoveryIsRetainedAtFeatureLevel1` shows the remainder, and is expected to fail.
