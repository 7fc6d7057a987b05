# K109: a drain never ended after an index file was lost for good

**Found by** an independent model tester (operator).

**How it showed.** After three disks were erased, `blob_count` of a draining worker stayed at 2, although its disk held only a manifest.

**Cause.** `RepairPlanner` dropped a replica of an index file only once the others had confirmed it. With part of its input lost, the file was never rebuilt.

**Fix.** While no replica is confirmed, a draining worker that reports the file missing is dropped, provided another remains on which to rebuild it.

**Cost.** None.

**Test.** `DrainTest.drainDoesNotWaitForAnIndexFileThatIsLostForGood`.
