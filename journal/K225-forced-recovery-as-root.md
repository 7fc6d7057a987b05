# K225: a forced recovery as root left files that the coordinator could not use

**Found** as an unverified lead, and confirmed in the source.

**Cause.** `--force-recovery` writes the Raft files again, so under `sudo` they belonged to root. Changing their owner afterwards invalidates the recovery permit.

**Fix.** The command fails before it changes anything if its new files would belong to root and `identity.json` does not.

**Rejected.** Comparing the process's user id would refuse a recovery on a file system that maps ids.

**Cost.** If a node runs as root on another user's files, their owner must be changed before a recovery.

**Test.** `DataDirectoryTest.refusesForcedRecoveryByRootInDirectoryOfAnotherUser`, which runs only as root.
