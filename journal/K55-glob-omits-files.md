# K55: a glob omitted files without a message

**Found by** an independent model tester (formats).

**Symptom.** `dir/**/*.npy` omitted the files directly in `dir`, `day[^0].npy` selected `day0.npy`, and `day*` omitted a matching directory.

**Cause.** The JDK's glob needs the slash of `**/`, and takes `^` literally. Only files were matched.

**Fix.** `Glob` makes each `**/` optional and translates `[^`. A matching directory is imported like a named one, which is what happens if the shell
expands the pattern. Hidden vector files that match are reported, as they are for a directory.

**Cost.** The same pattern can select more files than before; `dir/*` now includes subdirectories.

**Tests.** `FileSelectionTest.globSelectsWhatAShellWould` and `hiddenFileIsReportedOrIfItHasRowsRefused`, on a local directory and on a mock of S3.
