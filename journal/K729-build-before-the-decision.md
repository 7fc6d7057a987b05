# K729: a build that was acknowledged after a restore failed at `recover-deletions`

**Found by** an independent model tester (history).

**Symptom.** The build got 202, and then failed with "some of its rows were erased or corrected before the recovery".

**Cause.** It fixed its revision on an undecided catalog. The decision adopted a chunk with a folded correction, and had to end every build that had read the old values.

**Fix.** While a dataset is undecided, a submission gets 503, a due time stays due, and a build of the backup waits with that reason. The leader checks a submission, after up to 8 s
for the reports of the workers. A check on the receiving node failed `LostHistoryTest`: it had to wait for a heartbeat from before the adoption.

The first fix had a race, which its test met after an unrelated change: the new leader examined the restored catalog before its `BeginEpoch`, saw no recovery, and started the build.
The build queue, the schedules, the compactor and the edit merger now begin the epoch first.

**Remainder.** A build that the backup contains still fails if the lost history has erased its rows or old values, and so does one that is submitted after `--discard`, before the
leader has replaced such chunks. Its input is lost then. Queueing a replacement would give the client another id, and needs a new command; it was not built.

**Tests.** `UndecidedDatasetTest.noBuildIsQueuedBeforeTheDecision` and `buildOfTheBackupWaitsForTheDecision`.
