# K235: the backup, restore and drain procedures omitted conditions

**Found by** an independent model tester (operator tools), on real processes.

| How it showed | Cause | Correction of the manual |
|---|---|---|
| A second `cp -a` backup into the same directory restored as the first one, and `verify` passed | Two log segments had the same first index, where `StorageScan` ends the log | Each backup needs an empty directory |
| A restore over existing directories kept the newer catalog | Their snapshot superseded the backup's log | Erase the directories first |
| A restore admitted a worker whose key had been revoked | The backup's `nodes` lacked its `generation` | Rotate the certificates |
| A worker that was down showed no blobs, and its removal lost rows | cli.md omitted that it must be alive | It states that |

**Fix in code.** If a log ends early at two segments with the same first index, `--force-recovery` and the start of a sole coordinator refuse it before they
repair it, and name both files. A member of a larger group still truncates its log and catches up. Because the restore procedure starts the coordinators
first, the damage marker keeps both names, and `--force-recovery` is refused until that member has caught up.

Ratis 3.3.1 and `SegmentFile.closeFile` close or truncate a segment by a rename, a truncation deletes segments before it creates the next one, and a purge only deletes.
A snapshot installation can drop a queued truncation, but only on a follower, which still starts. The check applies only to logs that already counted as damaged.

**Cost.** A mixed backup needs its stale segments deleted by hand.

**Open.** A restore over a directory that was not erased keeps the newer catalog if a snapshot there supersedes the restored segments. No commit is lost, and the backup is intact.
The check misses it, because the scan skips segments below the snapshot. The segments cannot show which copy was meant: a second backup into one directory has the same ones, and there the newer
catalog is right. Refusing both cases was not tried.

**Tests.** `MixedLogTest`, in which `staleSegmentBelowSnapshotIsRefused` is expected to fail. The tester's control runs, which follow the first, second and fourth correction, passed. So did its case for the third, with the certificates rotated in step 2: the revoked worker stayed out, and an import, a build and `verify` succeeded.

**Fixed in 0.5.0.** A restore now needs an empty directory, and a forced recovery refuses an open segment that another one follows. See [cluster-identity](cluster-identity.md).
