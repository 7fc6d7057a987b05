# K84: verify omitted corrupt files, and called files in transit damaged

**Found by** independent model testers (search, limits).

**Symptom.** Of 150 corrupt chunks it listed 100, without a sign of the rest. It never listed a corrupt row file or cell file. During a drain it listed replicas that were still being copied.

**Cause.** Both lists were cut at 100. Row files were read only as a source of rows, with errors ignored, and cell files not at all. "No such file" was one more failure of the checksum test.

**Fix.**
- `damaged_replicas` is complete, since the catalog bounds it. `problems` ends with a count of those beyond 100.
- Each worker rereads its row and cell files of the version. They are not replicas, and a worker rewrites only those that it needs, so they have their own list, `damaged_cache_files`.
- A file that is neither on the disk nor in the worker's list of intact files is in `pending_replicas`. One that the worker believed it had is damaged. The worker cannot tell a file that was deleted while it was down from one that it never had, so that is pending too.
- The final checks of the simulation and of the fault tests require both replica lists to be empty, so they are no weaker.

**Cost.** `verify` reads one row file of each shard twice, and all cell files. The report has three more fields.

**Tests.** `VerifyTest.listsEveryDamagedReplica`, `listsADamagedCellFile`, `versionWithoutIntactRowFilesIsValid` and `replicasInTransitArePendingAndNotDamaged`.
