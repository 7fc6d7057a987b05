# K707: an import reverted the correction of a merged file

**Found by** an independent model tester (clients).

**Symptom.** In a directory of 70 small files, `--replace`, or `remove-file` and the nightly import, brought back a corrected value. With 5 files neither did.

**Cause.** Only `editedFiles` remembered a correction. A merge dropped that entry, a correction of a merged file made none, and a split recreated it only
while the correction was not yet applied to the chunk. Exports had no mark either.

**Fix.** The [state of a file](file-state.md) comes from the edit files, which also covers corrections that 0.5.0 has made. The removal and the manifest record it.

**Cost.** At feature level 1 nothing can record the correction of a merged file, so its removal is refused until `finalize-upgrade`. An export from level 1 or
from 0.5.0 lacks the mark, and a file that 0.5.0 has already removed counts as unedited.

**Tests.** `FileStateTest.statesSurviveMergingErasureSplittingAndExport` and `correctionAtFeatureLevel1IsProtectedBeforeAndAfterTheUpgrade`.
