# K964: a repeated restore on the workers got 409 although it had succeeded

**Found by** `LargestRequestsIT`, whose eight clients send one restore with the same idempotency key.

**Symptom.** After the restore had been committed, repetitions got "import 21 is already committed (the reply to an earlier attempt...)".

**Cause.** A slower attempt recorded its part after the commit. That command was rejected, and the catalog kept the rejection as the final refusal of the whole request.

**Fix.** The parts are recorded without the client's request, like the chunks of `generate`. A refused restore still has no effect, since it is aborted and its commit belongs to the request.

**Test.** `LateExportWriteTest.attemptThatRecordsAPartAfterTheCommitDoesNotRefuseTheRestore`.
