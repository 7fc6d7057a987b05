# K1017: the late reply of a paused worker failed a whole candidate list

**Found by** an independent model tester (core). With one of three workers paused for a second at a time, about one list of 10,000 vectors in 25 got 503, "the request has ended".

**Cause.** Each batch of a list has its own memory, and all share one deadline. The loser of a hedge replied after its batch had ended, failed to count its hits, and aborted that deadline.

**Fix.** Searches, scans and column reads count a reply through one method, which ignores a reply to an ended step.

**Test.** `MemoryBudgetTest.onlyTheReplyToARunningStepFailsItsDeadline`, which fails with "the request has ended" if the method ignores no reply. No test in CI pauses a worker during a list.
