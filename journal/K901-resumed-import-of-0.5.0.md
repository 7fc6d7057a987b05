# K901: an import of 0.5.0 was resumed with the new readers

**Found by** an independent model tester (upgrade), in the [new conversion of values](one-value-conversion.md). No release had it.

**Symptom.** An interrupted import was repeated after the upgrade. Two of its 20 chunks had timestamps with a `Z`, and a deletion missed those rows.

**Cause.** The readers had changed, but neither of the two reader versions was raised.

**Fix.** The command's version is 3, so it opens a new import. The workers' version is 3 from feature level 2 on. Raising it at once was rejected, since nodes of the two releases would abort each other's imports.

The first version also aborted every upload with a file name, which no worker reads. `RollingUpgradeTest` met one after other changes had reordered its events. A chunk without a digest
in an import of 0.5.0 is such an upload, and now continues (`UpgradedReadersTest.uploadWithAFileNameContinuesAfterRelease050`).

**Cost.** `finalize-upgrade` aborts the open imports of files. Below level 2, opening and committing an import each read the leader's catalog once more.

**Test.** `UpgradedReadersTest.importOfFilesIsAbortedAtItsNextStep`, whose two new cases fail without the fix.
