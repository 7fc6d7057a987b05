# K216: a kill during a rejoin truncated `raft/backup`

**Found by** an independent model tester (recovery). **Fixed.**

**Symptom.** A coordinator was killed while it discarded a superseded log. After its restart the backup had two of four segments, and undoing the recovery restored half of the rows.

**Cause.** The log was copied, and then deleted segment by segment. The remainder was a valid superseded log, which the next start copied over the backup.

**Fix.** One rename moves the log. The flush marker and the applied history are reset before it, since the empty log would otherwise count as damaged and replace the backup.

**Cost.** A crash directly after the rename also loses the stored term. The member then rejoins as with an empty disk; its log already counted as lost.

**Test.** `MemberStorageTest.supersededLogMovesToTheBackupAtomically`.
