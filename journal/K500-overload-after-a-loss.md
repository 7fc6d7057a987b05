# K500: the loss of workers can overload the others and stall a rebuild

**Status.** Open. No answer was wrong, and the build committed after the load had stopped.

**Symptom.** On [66 one-core workers with 10M rows each](ten-million-rows-per-worker.md), three workers and the leader were killed during a night, under 15 queries a second. That is about a tenth of a
worker's core without a fault. Within 25 s, queries saturated all workers. The night took 484 s, of which 138 came after the load had stopped. Measured once, at `275735ba` with two later fixes of the tail.

**On [496 such workers](ten-million-rows-per-worker.md#496-workers-496-billion-rows) it needed no loss.** At `5f5b6018`, both nights under the standard load stalled in `shards` with saturated workers, although that load
took about 15% of a core before. One was cancelled, and the other committed 121 s after the load had stopped. Two workers exited with `OutOfMemoryError` within 20 s of the cancellation, for a reason that
is not isolated and has no test. Without load, a rebuild survived the loss of 25 workers and the leader.

**Cause.** The first step is shown by the test, and the others by counters and profiles, which do not tell their shares.

1. A substitute has neither the row file nor the cell file of a lost worker's shard. It reads candidates from the chunks until the repair makes it the first replica, five minutes later.
2. The scan for the lost row files reads 2.6 GB on every worker at the same time.
3. Searches that are hedged or refused load further standby indexes. The sampled workers' shard caches were full, at 950 of 985 MB, and they paged codes and reopened indexes.
4. A query that one worker refuses is retried on all. About 5,000 queries caused 36,000 failed attempts.
5. The build's threads got 2 to 7% of a core, so the scan did not end. Two more holders were replaced as late, and each added a scan.

**Not the cause.** A worker's shards do not all go to one substitute. Four copysets, in two orders each, spread them over up to eight, so one loss adds about an eighth to a substitute's own shards.

| Proposed fix | Cost |
|---|---|
| A substitute refills its row files soon after the heartbeat timeout | Reads by id from all chunks, also for a worker that only restarts |
| A node that has seen refusals admits fewer queries, before it sends any search | Needs a rate that recovers quickly |
| The build's reservation counts the kernel's time of searches | A higher p99 during a night |
| No late holder is replaced while the previous scan really runs | The leader only estimates its end |

**Sizing.** No safe load has been measured. A night on 66 workers without a loss finished at a third of the mean worker's core. With a loss of 5%, a tenth was too much, and on 496 workers 15% was too much without one.

**Test.** `SubstituteCostTest.queryReadsNoChunkTwoMinutesAfterTheLossOfAWorker`. The simulation has no shared processor or page cache, so it cannot show the overload itself.
