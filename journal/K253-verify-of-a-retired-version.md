# K253: `verify` without a version got 404 for an existing dataset

**Found by** an independent model tester's history checker, once in 254 verifications under faults.

**Symptom.** Index files were deleted while builds committed every second. The reply was "dataset 'clusters' has no version 71", although the request named no version.

**Cause.** The problems of a version that was retired during its verification are not reported, because its files are legitimately gone. The error was that of a request for this version.

**Fix.** A request without a version gets 503 instead, so the clients repeat it, and verify the new latest version.

**Rejected.** Repeating the verification on the node, which would have no limit if each one outlasts the retention.

**Cost.** None.

**Test.** `VerifyTest.retryChecksTheNewVersionIfTheLatestIsRetiredMeanwhile`.
