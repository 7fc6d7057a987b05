# K167: a restore dropped writes that the backup held

**Found by** an independent model tester (operator), in the procedure of [K110](K110-backup-order.md).

**Symptom.** The leader was stopped first. The other two coordinators acknowledged an import and a build before they were stopped too. After the documented restore, both were missing.

**Cause.** The procedure forced the recovery on the coordinator that had led before the stop. A recovery keeps only that coordinator's log, and runs without the others, so the program cannot compare them.

**Fix.** The restored coordinators first run without the workers, and the recovery is forced on the leader that they elect. Raft elects only a log with every committed entry.
The workers stay down because those of a running cluster's backup have applied later revisions, and would stop that leader.

**Rejected.** Stopping the leader last does not cover an election during the shutdown, or the copy of a running cluster.

**Cost.** One more start of the coordinators per restore.

**Test.** No code changed. `RestoredBackupTest.electedLeaderHasTheCommandsThatFollowedTheStopOfTheFormerOne` follows the procedure.
