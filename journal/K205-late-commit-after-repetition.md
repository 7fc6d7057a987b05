# K205: the late commit of a killed command duplicated its repetition

**Found by** an independent model tester (clients). **Fixed.**

**Symptom.** A node behind a proxy was paused as a commit arrived, and the command was killed. Its repetition had `--skip-imported` or one more file, and so another key. When the node continued, the old commit applied too.

**Cause.** The commit did not depend on what had been committed since it was sent.

**Rejected.** Aborting open imports with a common file would fail running commands that share an argument ([K189](K189-parallel-copies.md)).

**Fix.** Every command's commit is [conditional](K202-parallel-first-imports.md), so it is refused after a file with the same contents. Only a living command repeats it, once that file's import is acknowledged.

**Tests.** `ConcurrentImportIT.delayedCommitIsRefusedOnlyAfterAFileWithItsContents` and `repetitionIsRefusedIfTheKilledCommandCommitsDuringItsUpload`.
