# K189: parallel imports omitted or refused files with equal contents

**Found by** an independent model tester (imports). **Fixed.** A regression of [K158](K158-repeated-import-path.md), in no release.

**Symptom.** Of 24 commands for copies under different names, eight at a time, all exited with status 0 and 19 were stored. Directories with the same `reference.csv` were refused.

**Cause.** Every import is unacknowledged between its commit and its exit, and equal contents under any path counted as its repetition.

**Fix.** A repetition needs a common path again, now also the lexically normalized one. A recorded path that still exists elsewhere is another file. One that does not exist may have been
renamed or be on another machine, so a command with its contents is refused: neither appending nor omitting is safe.

**Cost.** A repetition after a renaming, or under another mount point, needs `--skip-imported`. A copy that another machine is importing at that moment can be refused; repeat the command.

**Tests.** In `MixedReleaseImportIT`: `copiesOfAnUnacknowledgedFileAreAppended` and `possibleRepetitionUnderAnotherNameIsRefused`.
