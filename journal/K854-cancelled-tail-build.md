# K854: `include_unindexed` told clients to wait for a cancelled build

**Found by** an independent model tester (history).

**Symptom.** After the automatic build was cancelled and the dataset's only file replaced, every query got 503 and the id of that build.

**Cause.** `TailPlanner` looks for builds since the dataset's first file, found none, and submitted one with a key that returned the cancelled build.

**Fix.** It checks the state of the build that it names, and replies 409 if that has ended without a version.

**Test.** `UnindexedRowsTest.cancelledBuildOfARemovedFileIsNotAwaited`, which fails without the fix.
