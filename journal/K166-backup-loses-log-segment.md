# K166: the copy of a running coordinator lost a whole log segment

**Found by** an independent model tester (operator), in the procedure of [K110](K110-backup-order.md).

**Symptom.** `tar` listed the leader's open segment, and Ratis renamed it before `tar` read it. The restore forced a recovery on that copy, with exit status 0, and
3,000 of 4,500 rows were missing, all acknowledged before the backup began. The other two copies had them.

**Cause.** The manual called every vanished file harmless, and named the coordinator to recover in advance. `--force-recovery` found the damage, but only logged it.

**Fix.** The call that first finds the log damaged fails if there are other voters, and says to choose another one or to repeat it. A coordinator that has already reported its
damage at a start is recovered at once, as before. The procedure [lets the copies elect](K167-restore-on-former-leader.md) the coordinator, and repeats a copy that missed a file below `raft/`.

**Cost.** A recovery from a log with undetected damage takes the command twice.

**Tests.** `RestoredBackupTest.copyWithoutItsLastSegmentIsRecoveredOnlyAtTheSecondRequest` fails without the fix. `electedLeaderHasTheCommandsOfASegmentThatOneCopyLacks` follows the procedure.
