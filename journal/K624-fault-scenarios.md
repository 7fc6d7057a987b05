# K624: faults that the final check omitted

Known from [the independent check of 0.5.0](final-check-0.5.0.md), which had no five coordinators, drains, slow disks or one-way partitions.

The repository's suite already had drains in `MaintenanceIT`, and slow disks and both one-way partitions in `SingleFaultIT`, but each alone, and only with three coordinators.

**Added.** `FiveCoordinatorIT` drains a worker with a slow disk. During a build, a follower then loses power and the leader stops receiving. After the next commit all nodes lose power, and
four coordinators restart, among them the outdated follower but not the last leader. The history checker covers the whole run.

**Result.** 7 runs passed, and found no defect. A first one failed in the script, which discarded one node's unsynced writes twice.
They took 82 to 261 s at load averages of 65 to 160, and an idle machine was not measured. The scenario runs beside the others, in one of the suite's parallel slots.

**Still missing.** S3 and the two clients under faults, and a missing directory fsync, which only the simulation sees.
