# K728: the latest version of a backup that is two builds old does not answer

**Found by** an independent model tester (operator). Open.

**Symptom.** After the restore, queries get 503 until a new build commits, and the workers log "the rebuilt index file ... differs from the original". No row is lost.
A dataset that is built with `codebooks: train` answers.

**Cause.** Retirement deletes a version's index files and codebook files together, which is the loss of [K360](K360-lost-codebooks.md) without a lost disk.

**Why it is open.** No fix was attempted. Either the backup must hold the codebook files, or the leader must retire such a version and submit a build. Both change the procedure.

**Test.** `IndexPatchTest.restoredVersionAnswersAfterTwoLaterBuilds` is expected to fail, and its control with one later build passes.

**Wrong guess.** The first test cut the power of all nodes before the restore, and mostly passed: the simulated disks undid the deletions, which are not fsynced.
