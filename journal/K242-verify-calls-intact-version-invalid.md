# K242: `verify` called an intact version invalid

**Found by** an independent model tester (operator tools). **Fixed.** A regression of K214, in no release.

**Symptom.** A chunk that was imported after the last build was lost. `verify` printed "version 1 is invalid", while `verify --version 1` passed.

**Cause.** The problems of unindexed input were unmarked, and the command attributed every problem to the version.

**Fix.** They start with "input outside this version", and the command says that the verification failed. The exit status is unchanged. **Cost.** The error's text differs from 0.3.0's.

**Test.** `VerifyTest.checksUnindexedInputUnlessAVersionIsNamed`.
