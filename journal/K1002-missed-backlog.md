# K1002: a slow holder whose shards have all started is not replaced

**Status.** Open. Only time is lost.

**Found by** `SuccessiveLossesTest.holderThatDeliversRowsIsReplacedOnlyForALongBacklog` on 1 of 3 [seeds](seed-dependent-tests.md). A holder was ten times as slow, and still had tasks after 18 s, where the median one ended after 4 s.

**Cause.** A backlog is judged once the median holder has finished, and only for a holder with queued tasks. On that seed three short exports had ended by then, which lowered the prediction from 12 s to 4, below the limit of 8.
Its queue was empty 4 s later.

**Options.** Judging before the median holder has finished caused [K753](K753-replacements-without-a-fault.md). [Another estimate](K753-replacements-without-a-fault.md#does-that-scan-pay) missed more.
Judging every holder would not have helped on that seed, whose later predictions reached 7.1 s. It would help where a worker has at most six shards, but its false replacements have not been counted.

**Test.** `TaskQueuesTest.slowHolderWithoutQueuedTasksIsBacklogged` is expected to fail.
