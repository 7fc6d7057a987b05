# K728: the latest version of a backup that is two builds old does not answer

**Found by** an independent model tester (operator).

**Symptom.** After the restore, queries get 503 until a new build commits, and the workers log "the rebuilt index file ... differs from the original". No row is lost.
A dataset that is built with `codebooks: train` answers.

**Cause.** Retirement deletes a version's index files and codebook files together, which is the loss of [K360](K360-lost-codebooks.md) without a lost disk.

**Fix.** Before the leader replaces a lost codebook file that a lost index file of the latest version needs, it submits a build with the last one's parameters. Queries get 503 only until that commits.
The rules are those of a build that a query submits ([K609](K609-query-retires-version.md)): none follows a rollback or an unsuccessful build, and it retires no regular version. It also serves after the loss of K360.

Putting the codebook files into the backup was rejected: a backup has only the catalog, and a codebook can reveal rows that are erased later.

**Cost.** The new version includes rows that were unindexed. The damaged one stays listed and unreadable until the retention retires it. At feature level 1 a full retention prevents the build, so the operator must still submit it.

**Test.** `IndexPatchTest.restoredVersionAnswersAfterTwoLaterBuilds`, and its control with one later build.

**Wrong guess.** The first test cut the power of all nodes before the restore, and mostly passed: the simulated disks undid the deletions, which are not fsynced.
