# K189: parallel imports omitted or refused files with equal contents

**Found by** an independent model tester (imports). **Fixed.** A regression of [K158](K158-repeated-import-path.md), in no release.

**Symptom.** Of 24 commands for copies under different names, eight at a time, all exited with status 0 and 19 were stored. Directories with the same `reference.csv` were refused.

**Cause.** Every import is unacknowledged between its commit and its exit, and equal contents under any path counted as its repetition.

**Fix.** A repetition needs a common path again, now also the lexically normalized one. A recorded path that still exists elsewhere is another file. One that does not exist may have been
renamed or be on another machine, so a command with its contents is refused: neither appending nor omitting is safe.

**Cost.** A repetition after a renaming, or under another mount point, needs `--skip-imported`. A copy that another machine is importing at that moment can be refused; repeat the command.

**Tests.** In `MixedReleaseImportIT`: `copiesOfAnUnacknowledgedFileAreAppended` and `possibleRepetitionUnderAnotherNameIsRefused`.

## Links and shared arguments

**Found by** an independent model tester (connectors). **Fixed, except beside a stalled command.**

**Symptom.** Of 24 parallel commands for different links to one file, all exited with status 0 and 20 were stored. Commands with one shared argument were refused with a message that claimed an interruption.

**Cause.** The dataset records the targets of links, so these commands had a common path with a running command's import.

**Fix.** `unacknowledged_imports` gives each import's `reader_version`. Only an import without one can be repeated under another key. For the others the command is refused, and the message says that the other command may still be running.

Before it refuses, the command polls for 5 s. If the imports that it saw at its start are acknowledged by then, it appends, as it would have if it had started later.

**What remains.** A refusal beside a command that stalls for longer between its commit and its acknowledgement. That sends the cluster the same requests as an interrupted one, whose repetition through another link
would duplicate rows if it were appended. Any finite wait has this case.

**Cost.** A refusal takes 5 s. A repetition with other paths or options needs `--skip-imported`. An interrupted command with that option stays unacknowledged, so appending its files a second time needs `POST /imports/{id}/acknowledge`, or 7 days.

**Tests.** `MixedReleaseImportIT.otherLinkToAnUnacknowledgedFileIsNoRepetition` and `sharedFileIsAppendedOnceTheOtherCommandAcknowledges`. `fileOfARunningCommandIsAppended` is expected to fail.
