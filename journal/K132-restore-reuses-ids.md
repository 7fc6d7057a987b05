# K132: a restored cluster reused ids

**Found by** an independent model tester (operator), in the procedure of [K110](K110-backup-order.md). **The procedure is fixed; the cluster alone cannot prevent it.**

**Symptoms.** One backup was restored twice, each time with a forced recovery, and both clusters gave row 100,000,000,000 to different vectors. Separately, a slow
copy of a running worker missed its `applied-*` file, which is renamed at each revision. That restored cluster asked for no recovery, and reused row ids.

**Cause.** A recovery derives its epoch from the restored files, and the restore erases every record of later epochs. The procedure also relied on the workers to demand a recovery.

**Why the operator must take part.** Two restores of one backup start from identical disks, so only a clock or a random number could separate them. Row ids must stay below 2^48,
which allows 2,800 epochs: a random one would collide within some dozens of restores, and a clock would need ticks of a week to last 50 years.

**Fix.** Every restore ends with a forced recovery. `--force-recovery` prints `id_floor`, and each repetition raises it, so the operator repeats it until it exceeds all earlier ones.

**Cost.** The operator keeps one number. The tester's scripts follow the earlier procedure, and so still show the reuse.

**Test.** `ClusterCommandsIT.repeatedRestoreReusesNoId`. `secondRestoreOfOneBackupGetsAHigherIdFloor` omits the operator's step, and is expected to fail.
The simulation cannot show it, because its log keeps the term across a restore.
