# K862: the leader went on with the pass of a cancelled build

**Found by** `ScratchFilesTest` on [another seed](seed-dependent-tests.md).

**Symptom.** For seconds after a cancellation, the leader sent sort tasks, which the workers refused, and had workers probed for its overdue calls. Each probe writes a temporary file.

**Cause.** The dispatcher of a pass checked for replaced row files, but not for the end of the build. It stopped only once a task had stalled or failed on all its workers.

**Fix.** It checks the build at each tick, as the dispatchers of the training and the shards do, and the collection of the results does not start after the end.

**Cost.** None.

**Test.** `ScratchFilesTest.sortsEndWithTheirCancelledBuild`, unchanged. It failed on seed 3 without the fix.
