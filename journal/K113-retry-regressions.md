# K113: two retries that had succeeded in 0.3.0 failed

**Found by** an independent model tester (requests), in the fixes of [K35](K35-late-refused-requests.md) and [K103](K103-python-failover-and-timeout.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A generation that was refused at its commit stayed refused for its key, also with a new request id | The refusal was recorded only by aborting the key's import | It is recorded for the request id, and that abort permits a new import | `RepeatedRequestTest.generationThatWasRefusedAtItsCommitSucceedsOnlyAsANewRequest` |
| `wait_for_build(timeout=0)` raised `TimeoutError` for a committed build if the first endpoint was down | The deadline ended the first round of endpoints | It applies only after three endpoints, or all, were tried | `test_wait_for_build_fails_over_after_its_timeout` |

The same tester saw a refusal quote a field of 1 MB, which would stay in the catalog for 7 days. A recorded message now has at most 4,096 characters
(`RefusedRequestTest.recordedMessageIsBounded`).

**Cost.** With silent endpoints, `wait_for_build` can exceed its timeout by 6 s instead of 2 s.
