# K843: a build with a lost column file never ended

**Found by** an independent model tester (core).

**Symptom.** The build stayed `running`, and blocked all later builds of its dataset, even after the file had been removed and imported again.

**Cause.** `BuildQueue` looked only for lost row files. Any other loss was a retryable error for ever.

**Fix.** `LostFileDetector` fails a queued or running build whose error names a column file, an edit file or a superseded chunk that has been lost for 30 s while all workers are up.
The error lists the files to import again.

**Options.** Failing for any lost file of the input is simpler, but a build that reads the previous version need not open it, and would then fail at an unrelated transient error.

**Cost.** None. The loss of a superseded chunk has no test, and fails the build although the pieces have its rows; the next build reads those.

**Test.** `LostFileTest.buildWithALostColumnFileFailsOnceAllWorkersAreUp`.
