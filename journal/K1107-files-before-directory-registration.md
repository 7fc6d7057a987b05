# K1107: a worker stored rows in a directory that the catalog did not know

**Found by** CI, where `ErasureLimitsIT` failed once after it had passed in every local run. **Fixed.**

**Symptom.** The test imported a row right after the start of a new cluster, and killed a worker. That worker came back with another directory, and `erasure-status` never named the first one, which still had the row.

**Cause.** A worker registered its directories only after a heartbeat. In a new cluster it took two, a second apart, because the first registration precedes the feature level. It accepted files meanwhile.
[K607's entry](K607-erasure-limits.md) had accepted that gap as a limit. In CI the election, the import and the kill took less than two seconds.

**Wrong guess.** The test's waits take about 60 of their 120 s, so a slow machine was the first suspect. The machine had been fast: the node logs show the next worker process 2.5 s after the election.
With the heartbeat interval of workers patched to 4 s, the test failed with CI's message, and with the fix it passed.

| Option | Verdict |
|---|---|
| The test waits for the registration | Hides a false confirmation, which a slow or failing leader can cause in any cluster |
| The second registration follows the first at once | Shortens the gap, and leaves it |
| A worker is not ready until it is registered | The leader's repairs and the worker's own fetches do not ask for that |
| It refuses files until then | An import right after the start fails |
| **The store registers the directories before it creates a file** | One rule for every writer |

**Fix.** `BlobStore` runs `NodeRegistrar.registerDirectories` before it creates a file that an erasure must delete. That is a lookup in the worker's replica of the catalog, unless a directory is missing there.

**A regression of the first version.** It stopped every file, and an independent model tester (operator) showed within the hour that this undid [K880](K880-restore-of-deleted-dataset.md).
After a restore, a worker turns its archived edits into files once, and ignores a failure. A worker that the backup lacks cannot register while the leader still waits for the others, so the deleted rows were served.
Archives and edit files with only ids are now exempt (`BlobStoreTest.failingWriteBarrierStopsOnlyFilesThatAnErasureMustDelete`). By reading, a write error of all three holders at that moment has the same effect.

**Cost.** A worker that starts with a new directory while there is no leader stores nothing, and its first query of a version waits up to 8 s for the attempt to store the manifest (by reading).

**Limit.** A worker that has not yet learned of `finalize-upgrade` still acts as at feature level 1.

**Tests.** `OmittedDirectoryTest`: `erasureWaitsForADirectoryThatGetsRowsRightAfterTheStart` and `…RightAfterTheFirstRegistration`. Without the fix, both confirm the erasure. `ErasureLimitsIT` is unchanged.
