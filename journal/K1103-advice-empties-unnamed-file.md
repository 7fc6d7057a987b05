# K1103: the advised `--accept-missing-rows` deleted a file that no reply had named

**Found by** an independent model tester (changes). The fix of [K1041](K1041-rows-that-a-lost-edit-lacks.md) caused it before any release.

**Symptom.** The 409 named only a lost chunk. With the option that it advised, the decision also deleted all rows of an intact file that was imported again since the restore.

**Cause.** One option accepts every loss of a decision, but a reply had only the first refusal, and that for such files named only the first file.

**Fix.** Every 409 of `--apply` without the option lists the files that the option would empty: up to 50, and the number of the others. The list comes from the catalog and the edit files, since a lost chunk cannot be read.

**Limit.** The list can include a file whose rows are deleted already. Of the losses whose data no reachable file has, a reply still names only the first.

**Test.** `UnexaminedRowsTest.refusalForALostChunkNamesTheFilesThatItsAdviceEmpties`, which failed before.
