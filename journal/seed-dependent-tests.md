# Simulation tests that depended on the random sequence

Any change of the cluster shifts the simulator's random sequence, so a test that passes only on some seeds can fail after an unrelated commit. None of the following cases was a fault of the product, unlike some of [a later sweep](#a-sweep-of-all-scripted-tests).

**`WorkerLossTest`** allows 6 row calls per query after the loss of two workers. Every answer was exact on all seeds, but the count depends on the drawn rows and on the shards of that pair.

| Test | Calls per query | Failed seeds |
|---|---|---|
| One pair, rows from the simulator's sequence | 3.6 to 6.5 | 6 of 20 |
| Each of the 20 pairs in turn | 5.0 to 6.2 | 1 of 20 |
| The same, with rows from their own generator | 5.2 to 5.6 | 0 of 21 |

The mean alone lets one pair exceed the limit, so the class has both tests. `queriesSpreadOverManySubstitutesAndAddFewCalls` was the first row, and failed on 6 of 30 further seeds, although the calls went to 37 or 38 of the 38 survivors.
Its calls follow the number of hits in the lost shards, which is 5 per query for the mean pair, but 3.8 to 6.8 for a drawn one. Its limit is therefore 1.2 calls per such hit, which is the same 6 calls for the mean pair,
and the pair may have 1.3 times the mean number of hits. Scaling by the number of lost shards would not help: 17 shards caused 193 to 345 calls.

| Rows and queries | Calls per lost hit, 30 seeds |
|---|---|
| From the simulator's sequence, 50 queries | 0.87 to 1.45 |
| From their own generator, 200 queries (chosen) | 1.07 to 1.13 |

`lossOfEachPairAddsFewCallsOnAverage` is the last row of the first table. Its pairs are paused, and one of them then loses its power, which must add no call to the same queries.
In both, no counted call may go to a lost worker: the calls read rows from live ones.

**`HungDiskTest`** slowed a disk a million times, and waited an hour after restoring it. An operation keeps the delay that it has drawn, which in 1 of 100 draws can reach 6 hours. That
fits the one failure that was seen; 60 other seeds did not repeat it. The disk now blocks until the test resumes it, and the hour's wait is gone. 100 seeds pass for each of its two tests.

**`ScheduleTest`** read the status from a random node. If that was the paused leader, the call timed out after the next due time, whose run then counted as unexpected. It now asks the current leader, once.

**`LostChunkTest`** expected `verify` to report a lost chunk, but called it with retries, of which the simulated client abandons some at random. The abandoned attempt started the restoration,
so its retry rightly found no damage, on 1 of 100 seeds. The rows survived on all. It now makes one attempt, except where the test delays the restoration.

**`ChunkRoutingTest`** began its import while workers were still joining. On 1 of 20 seeds a node knew the import but not the last worker, and forwarded a chunk to another worker than the announced one.
That costs one transfer, and the API promises the route only while the workers stay the same. A first correction updated every node's catalog before the uploads, so it no longer tested lagging nodes.
The import now begins within a millisecond of the last worker's join, and no catalog is updated by the test. 200 seeds pass.

**`SmallHeapTest`** bounded a scratch file at 12 bytes per row of its run. A file now also holds each row's tree node and the statistics of its partitions, by design, and the largest
had 16,501 bytes against 16,384. The bound is 13 bytes per row, for the files of all passes, and the test asserts the rows per run directly.

## A sweep of all scripted tests

`-Dgngtree.scripted.seed=N` ran the whole scripted suite on seeds 2 and 3, and nine tenths of it on seed 4. Each failing test then ran on more seeds, and a failing seed with its log. This time five cases were faults of the product, all of which cost only time.

| Test | Failed seeds before | After | Cause |
|---|---|---|---|
| `ReplacementLimitTest`, first build | 2 of 30 | 0 of 30 | [K860](K860-suspected-owner.md) |
| `SlowWorkerTest`, slow link | 7 of 100 | **1 of 100** | [K861](K861-slow-link-passes-probe.md) |
| `ScratchFilesTest`, cancellation | Seed 3 | 0 of 30 | [K862](K862-pass-of-a-cancelled-build.md) |
| `BusyHolderTest` | 2 of 20 | **1 of 30** | [K863](K863-backlog-by-chance.md). On seed 13 a holder is replaced as *late* instead, which was not investigated |
| `SuccessiveLossesTest`, stragglers | 6 of 13, and 2 of 7 in release 0.5.0 | **1 of 20** | [K864](K864-tasks-of-replaced-holders.md) |
| `ReplyPrefetchTest`, lost holder | 8 of 30 | 0 of 30 | The test |
| `LostChunkTest`, restarted builder | 1 of 30 | 0 of 30 | The test |
| `LargeCorrectionTest`, refusal | Seed 4 | 0 of 12 | The test |
| `SlowWorkerTest`, recovery | Seed 1 | 0 of 30 | The simulator |

In release 0.5.0, `ReplyPrefetchTest` failed on 1 of 12 seeds and `ReplacementLimitTest` on none of 12. The other tests were not run there.

**`ReplyPrefetchTest`** required five sixths of all shards to end before a lost holder was replaced. But the holder's own shards and those with many of its rows must wait, and the drawn rows make them 13 to 24 of about 135.
The test now decodes the prefetched replies, and asserts that no shard with one waits. With those replies ignored for an avoided worker, 13 to 20 do.

**`LostChunkTest`** could query 3 ms after the restart of the only worker with the rows, before its process ran. It now waits for the process, but not for readiness. Without the second fix of [K26](K26-drain-with-unknown-loss.md) it fails on four of four seeds.

**`LargeCorrectionTest`** expected the reason of a refused edit, which the catalog deliberately does not record for a retry. It now sends a new request in that case.

**The simulator** let a disk operation keep its drawn delay of up to 44 s after the disk had recovered, so the worker stopped its heartbeats. Ending these operations at the recovery made the test weaker, and is undone.
The product is right to count a disk as [hung](disk-failures.md) while an operation has run for 30 s, so the original test was wrong on 1 of 30 seeds. It now starts its 10 s at the end of such a stall, and is otherwise the original. 40 seeds pass.

## A period without an answer

Seed 4 of `DeletionFaultTest` failed its guard against an idle run at `2f149cfd`. Its log shows three to four paused workers and one or two missing coordinators for nearly the whole four minutes, so all 19 queries rightly failed.
The faults and the load now continue for a second period if the first had no answer. The guard and all other checks are unchanged.

## A file that no worker has confirmed yet

`RollingUpgradeTest.allowsNoOtherStopFromTheMomentThatANodeEnds` cut a worker's power just after a commit. At `2f149cfd`, only one zone had then confirmed nine of the new files, so the status rightly listed a further obstacle.
The test now first waits for the storage to converge, like its neighbour. Its assertions are unchanged.

A lead from its independent check, by reading: the status ignores a new file until its first confirmation. Where at most one worker is outside the largest zone, such a file can lie in one zone, whose stop is then permitted.
