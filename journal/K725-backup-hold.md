# K725: the documented backup lost rows if a merge ran during the copy

**Found by** an independent model tester (operator).

**Symptom.** Ten small imports arrived while the workers' directories were copied, for 130 s. The restore lacked rows from before the backup.

**Cause.** The procedure forbade builds, drains and deletions, which were all that removed files in 0.4.0. Since 0.5.0 the leader also merges chunks and edit files, compacts after a build, and moves input to added
workers. A copy lists its directory first, so it had neither the replaced file, which went after 60 s, nor its successor.

**Fix.** `backup` starts a hold for each dataset. Every catalog transition adds the input files that it unlists to that hold, so no command needs to know of it, and workers do not delete those. They also keep
their surplus copies of listed input. A hold lasts six hours of the leader's time, which `AgeHistory` counts. A file's age starts from the last backup before its replacement, so frequent backups keep nothing for ever.
A request that deletes or corrects rows ends its dataset's hold, and a draining worker ignores holds. The procedure excludes both, as it did before.

| Rejected | Why |
|---|---|
| Only a warning, or an option | The documented command would still lose rows |
| Pinning like an export, which postpones merges | Hourly backups would stop all merges, and moves would go on |
| A hold that outlasts deletions | Every catalog-only backup would delay every erasure and `dataset delete` by six hours |
| Holding by import id | Repeated backups would keep an erased chunk for as long as its import has another one |
| Listing all files in the hold | Doubles the catalog's file names |

**Cost.** Replaced input takes its space for up to seven hours instead of a minute. An erasure whose deletion precedes a backup, and whose compaction follows it, waits as long. A backup commits one command.
Below feature level 2 there is no hold, and the copy needs a pause of the imports.

**Tests.** `BackupHoldTest` has a merge with a restart, a compaction and a move, and `BackupHoldsTest` the ages.
All three cases of `BackupHoldTest` fail if the workers ignore the holds.

[K883](K883-held-files-as-orphans.md) and [K884](K884-backup-delays-erasure.md) have since narrowed the hold.
