# K158: a repetition through `link/..` duplicated rows after the upgrade

**Found by** an independent model tester. **Fixed.**

**Symptom.** Release 0.2.0 or 0.3.0 committed `latest/../day.csv`, where `latest` is a link, without acknowledging it. After the upgrade the same command appended the file again.

**Cause.** Those releases read the right file, but recorded the lexically normalized path. The key therefore differs, and `InterruptedImports` required a common path.

**Fix.** A command with exactly the contents of an unacknowledged import is its repetition, under any paths. If it was meant as a new import, the dataset still has these rows
once, and repeating the interrupted command adds the second copy. For a command that shares only some contents, a common base name suffices for the refusal.

[K189](K189-parallel-copies.md) has replaced this rule, which omitted the rows of parallel commands.

**Rejected.** Also comparing the lexically normalized path: that leaves other mount points and retargeted links.

**Cost.** While an import is unacknowledged, the first import of an exact copy appends nothing, and says so.

**Tests.** In `MixedReleaseImportIT`: `repetitionIsRecognizedAlthoughAnEarlierReleaseNormalizedItsPath` and `possibleRepetitionUnderAnotherNameIsRefused`.
