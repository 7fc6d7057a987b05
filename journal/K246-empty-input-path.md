# K246: an empty path imported the working directory

**Found by** an independent model tester, as a lead. **Fixed.**

**Symptom.** `dataset import NAME "$UNSET"` selected every vector file below the working directory.

**Cause.** `InputLocations` treated the empty path as a directory, as `java.nio.file.Path` does.

**Fix.** Every command refuses an empty input path. `.` selects the working directory.

**Test.** `InputLocationsTest.emptyPathIsRefused`.
