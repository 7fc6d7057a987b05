# K227: identical parallel commands refused their own file

**Found by** a model developer, from a lead of an independent model tester. **Fixed.**

**Symptom.** Of 42 `--skip-imported` commands, three at a time for one file, 9 failed with "import is already committed" or "another import has meanwhile added". The rows were stored once.

**Cause.** Identical commands share one import, which one committed while another uploaded. Or one finished between the other's selection and its commit.

**Fix.** A command whose import was closed repeats the commit, which succeeds only if it is committed. After the second conflict, it selects its files once more.

**Second fix.** Two later commands can share a second import, which one aborts: 2 of 42 failed with "already aborted". The other now succeeds if the dataset holds all its selected files.
A new selection after every abort was rejected, because it would override an operator's `import abort`.

**Tests.** In `ConcurrentImportIT`: `fileThatAnIdenticalCommandHasMeanwhileImportedIsSkipped`, `commandReportsTheOutcomeOfAnImportThatIsClosedDuringItsUpload` and `fileIsSkippedAfterAnIdenticalCommandAbortsTheSharedImport`.
