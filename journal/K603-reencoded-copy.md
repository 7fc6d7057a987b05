# K603: a re-encoded copy of a file without a digest is appended

**Open.** Known from the design of [identity at the commit](identity-at-commit.md).

**Symptom.** A file that a client or a release before 0.5.0 stored is converted and imported again, with other chunk boundaries. The dataset then has its rows twice.
So it does after a renamed file is loaded with other options and without a fingerprint, which has no test.

**Cause.** The held file has no vector digest, so the commit can compare only its bytes and its chunk checksums.

**What a fix needs.** The leader must read every older chunk once and record its digest; see [one state per imported file](file-state.md#what-remains). That was not attempted.

**Test.** `FileAdmissionTest.fileWithoutDigestsIsRecognizedAfterReencoding`, expected to fail. It runs on the catalog alone, so a fix that adds the digests later must add that step to it.
