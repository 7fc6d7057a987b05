# K210: a write that got 503 and then 401 was reported as refused

**Found by** an independent model tester (history). **Fixed.** A gap in the fix of K35.

**Symptom.** During a token's revocation, a deletion got 503 from one node and 401 from the next. Both clients reported the refusal, and the dataset was deleted.

**Cause.** Only an attempt without a reply counted as undecided.

**Fix.** Every retryable failure counts, except `overloaded` and a failed connection.

**Tests.** `WriteRequestTest.unknownTokenAfterAnUnavailableNodeIsAnUnknownOutcome` and `test_unknown_token_after_an_unanswered_attempt_is_an_unknown_outcome`.
