# K1111: the decision overlooked a lost file that was imported again

**Found by** an independent model tester (operator). It is a remainder of [K1042](K1042-lost-import-undoes-deletion.md).

**Symptom.** The source of a lost import with a deleted person was imported after the restore. `--apply` succeeded and the person was served, if a second recovery came in between, or if the import committed while `--apply` ran.

**Cause.** A file counted as imported again only if it was from the latest epoch. And the decision examined the files first, but recorded the hashes last, without those that the dataset knew by then.

**Fix.** A file is a repeated import if its epoch is later than that of the lost edit with its hash. The decision records the hashes before it repeats any edit, and then examines the files once more.
The commit command itself compares the hashes, so each commit either precedes that second pass or is refused.

| Option | Verdict |
|---|---|
| Refuse all commits until the decision | Stops the nightly import of new files, which is harmless |
| Commit the decision only if no file was appended | A stream of imports could keep it from ever succeeding |
| Record the hashes before the first pass | They would stay after its 409, although the operator then chooses `--discard` |

**Cost.** One more command and pass in a decision with lost files. If the second pass fails, the hashes stay even after `--discard`, and those files need `--allow-duplicates`.

**Tests.** `LostImportTest`: `sourceThatPrecedesTheDecisionBlocksItAfterASecondRecovery` and `sourceAndConcurrentDecisionDoNotBothSucceed` failed before. The second did so only for a commit after about 120 ms; the first guess, up to 60 ms, showed nothing.
