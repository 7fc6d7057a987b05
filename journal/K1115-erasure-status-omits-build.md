# K1115: the erasure status omitted a running build that blocked it

**Found by** an independent model tester (final check), as a lead. **Fixed.**

**Symptom.** `erasure-status` had pending rows, and named nothing. In one history that lasted 18 s. In the simulation it lasted as long as a build ran.

**Cause.** No file of a dataset is replaced during a build, but the status named such a build only while a chunk awaited its compaction. The erasure of a correction has a further step,
the [rewrite of its edit file](edit-merging.md). Files that a removal has split wait for the build too.

**Fix.** The running builds are named during those steps as well.

**Remainder.** Nothing is named while the erasure waits only for a timer: 70 to 80 s before that rewrite, which also follows the edit's completion, and 5 s before the confirmation. Counting those rows in `compacting_row_count` was rejected, because scripts
wait for that number to learn that the chunks are rewritten.

**Test.** `ErasureTest.statusNamesARunningBuildThatDelaysTheErasureOfACorrection`, which fails without the fix. No test covers the split files. `statusNamesAReasonWhileTheEditFileAwaitsItsRewrite` shows the remainder, and is expected to fail.
