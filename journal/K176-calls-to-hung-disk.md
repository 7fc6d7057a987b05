# K176: one worker whose reads hung stopped repair on the healthy workers

**Found by** an independent model tester (operator), in [K25's fix](K25-disk-fails-only-reads.md).

**Symptom.** A disk began to hang during a drain. Its worker counted as down and new replicas were assigned, but 36 files were still under-replicated after 150 s.
With that worker killed instead, repair and drain took 23 s.

**Cause.** Healthy workers had begun to read from it. Its transport still answered, so each call waited for its timeout of 30 minutes, and held one of the two fetch slots.

**Fix.** Every blocking call through `Peers` checks each 15 s whether the leader reports its target as down, and fails at the second such check in a row. That covers
copies, input checks, label merges and verification alike, whose callers already handle an unreachable node.

A second tester removed the hung worker between the two checks, which ended the leader's reports. A node that the catalog lacks, or lists at another address, now counts as down too.

**Rejected.** Failing at once, or never calling such a node: a worker that only the leader cannot reach may hold the last replica, and its short calls must still work.

**Cost.** A call of over 30 s to a worker that only the leader cannot reach now fails.

With the fix, the tester's script finished repair and drain in 79 s (one run).

**Test.** `FailedDiskTest.copyFromADiskThatHangsContinuesAtAnotherSource` fails without the fix.
