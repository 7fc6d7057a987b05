# K227: identical parallel commands refused their own file

**Found by** a model developer, from a lead of an independent model tester. **Fixed, except for a refusal.**

**Symptom.** Of 42 `--skip-imported` commands, three at a time for one file, 9 failed with "import is already committed" or "another import has meanwhile added". The rows were stored once.

**Cause.** Identical commands share one import, which one committed while another uploaded. Or one finished between the other's selection and its commit.

**Fix.** A command whose import was closed repeats the commit, which succeeds only if it is committed. After the second conflict, it selects its files once more.

**Limit.** If two later commands share a second import, one aborts it, and the other reports that like an operator's `import abort`: 2 of 42. Its repetition skips the file.
A new selection after every abort would override the operator. Succeeding only if the dataset now holds all selected files is untried.

**Tests.** In `ConcurrentImportIT`: `fileThatAnIdenticalCommandHasMeanwhileImportedIsSkipped` and `commandReportsTheOutcomeOfAnImportThatIsClosedDuringItsUpload`. `fileIsSkippedAfterAnIdenticalCommandAbortsTheSharedImport` is expected to fail.
