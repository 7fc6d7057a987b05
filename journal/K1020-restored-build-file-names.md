# K1020: a build that a restore repeated committed a corrupt version

**Found by** an independent model tester (history). Release 0.5.0 has it too.

**Symptom.** A backup was written while a build was queued. After the restore the build ran again and reported `committed`. A query for all 20,000 rows returned 20,075 hits with
17,541 distinct ids, with status 200. Other runs gave status 500. `verify` failed.

**Cause.** The names of a build's index, row, cell and manifest files have a hash of its input and parameters ([lost-history.md](lost-history.md)). Since 0.5.0 their contents also depend on the shard layout,
which follows the live workers and their speeds. The restored catalog had the build's id but not its layout, so the second run stored other bytes under the same names. Stores and caches trust a name.

**Fix.** A build whose id is from before the recovery gets a hash of the history id. If it is already running and has not published its version, it is queued again first, and keeps its id:

| Recovery | Feature level 2 | Feature level 1 |
|---|---|---|
| Restore | The restore changes the snapshot | The same, since no command is involved |
| Forced recovery | `RequeueBuild` | A build with a layout continues. **Open:** one without fails, and its error names a successor with its parameters, which commits |

| Option | Verdict |
|---|---|
| A hash of the layout in the names | Right by construction, but 0.5.0 derives the names from `StartBuild`, which precedes the layout |
| Delete the old files and evict the caches when the history changes | Misses a worker that is down and a paused task, and a row file can be the last copy of its rows |
| New ids for all unfinished builds | The client's id would never commit |
| Let `StartBuild` restart a running build | 0.5.0 ignores it then, so catalogs would diverge at level 1 |
| Write a changed snapshot in a forced recovery too | The log stays, so that the recovery can be given up, and a new coordinator would replay it without the change. Not built |

**The other names**, from the code:

| File or cache | Why its name determines it |
|---|---|
| The files of a build that continues with its layout at level 1 | The layout fixes the plan and the codebooks, as for a new leader. `ReplaceCodebooks` follows the commit, and takes the shards' own codebooks |
| Checkpoints, patches | They carry the build's key |
| Scratch files and task outputs | Their workspace has the history id |
| Chunks, column, partial, edit and codebook files, also of open imports and compactions | The name has a hash of the contents |
| An open export | Its plan has the history id, and a recovery of chunks aborts it |
| The caches of [K722](K722-masks-of-a-lost-history.md) | Keyed by these names or by the build's key, which no longer recurs |

**The first fix** let every build with a layout continue. An independent model tester (fixes) restored such a backup after two more builds had retired the build's codebook files and the version
that they come from. The build failed, and no automatic one followed. It now starts over too. By the code, a forced recovery at level 1 can still meet that.
Seed 4 of its test then showed a status going back from `running` to `queued`, so a requeued build is reported as running.

**Cost.** A restarted build loses its checkpoint and its layout, and passes the check of disk space again. The row files of the lost run can stay as orphaned files until they are purged.

**Tests.** `RestoredBuildTest`: without the fix, the cases without a layout store other bytes under an existing name. The one with a layout shows only the restart, since the simulation recreates its codebook file. `CatalogBackupTest` covers the snapshot.
`runningBuildKeepsItsIdAfterAForcedRecoveryAtFeatureLevel1` shows the remainder, and is expected to fail.
