# Several data directories per worker

**Problem.** On 12 to 16 large machines a build moves over 200 GB through each worker's one directory, so further disks needed RAID 0 or a worker each.

**Design.** `CombinedDisk` presents the directories as one flat disk, so the store, repair and collection are unchanged. New files go to the directories
in turn, except those with less than half of the most free space. No throughput was measured, since the test machine has one device.

## A directory fails

| Option | Verdict |
|---|---|
| Continue on the others | Not built. Every caller of a listing, a deletion or a sync would need a partial result. A deletion that skips a directory would confirm an erasure whose rows are still there |
| End the process | Rejected: the other directories can hold last replicas, and should answer |
| **The whole disk counts as failed** | Chosen. The probe writes and reads in each directory, and all [rules for a failed disk](disk-failures.md) apply. A restart without the directory keeps the other files |

A name now lets the probe select a directory. The first version added a method for that to `Disk`, which the fault tests' proxies would not have intercepted.

## A directory is missing at the start

Refusing to start was the first plan, with a list of directories in the first one. But a single directory that is empty has always been accepted, and
the first directory can be lost too. So a missing directory is an empty part of the disk, a returning one an old part, and their order is free.

One thing breaks under that rule. After a restore, `history-<id>` states that every orphaned file has its marker. If the markers are in a lost
directory, or the file was in an absent one, the collector would delete files that may be the only copy of acknowledged rows. The directories therefore
share a random id and their count in `group.json`. Any mismatch deletes the history marker, and the worker compares all files with the catalog again.

A name can be in two directories after a return, or after a crash during the replacement of a damaged file. Names determine contents, so reads take
either. A rename syncs the new file's directory before it deletes the other copy.
