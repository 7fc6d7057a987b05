# K214: `verify` accepted a restore that had lost the rows imported since the last build

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** After an import, a build and another import, `verify` reported no damaged replica of the second import. It also passed after a restore that lacked all of them, although it is the restore's only check.

**Cause.** It surveyed only the input of the version.

**Fix.** Without a version number, `verify` also checksums the chunks and labels that a new build would read. A file that is removed meanwhile is not reported. With a number, the report still describes only that version.

**Cost.** One read of each replica of the unindexed input. `valid` can be false although the latest version is intact. A dataset without a version still gets 404, so the restore procedure builds it.

**Tests.** `VerifyTest.checksUnindexedInputUnlessAVersionIsNamed` and `ignoresAnUnindexedFileThatIsRemovedMeanwhile`.
