# K122: a drain made the label merge fail for good

**Found by** an independent model tester (storage), in the fix of K4.

**How it showed.** Each of 300 label files had one damaged byte per replica, at different positions. With one holder draining, 197 and 139 of them
were never restored, even after the drain was cancelled, and queries that needed them got 503. Without the drain, all were restored.

**Cause.** `RepairPlanner` drops a draining worker from the replicas of a lost file, and `ReplicaMerger` read only the replicas. A vote of two damaged copies fails.

**Fix.** If the replicas have fewer than three copies, the merger also asks the draining workers and then, once any copy is found, all others.
The second step finds the copy after a cancelled drain.

**Rejected.** Keeping the draining worker among the replicas: a label file that is gone from every disk would block the drain for good, as an index file did in K109.

[K128](K128-unreadable-input.md) covers a lost label file whose replicas are all on draining workers.

**Cost.** One more call per replica for each attempt to merge. While a lost label file has one or two reachable copies, each attempt calls every worker once.

**Test.** `LostChunkTest.labelMergeReadsTheCopyOfADrainingHolder`, with and without a cancelled drain.
