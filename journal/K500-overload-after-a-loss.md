# K500: the loss of workers can overload the others and stall a rebuild

**Status.** Its trigger, a partial box on another replica, is [fixed](#the-fix-of-its-trigger) in 0.6.0. A slow worker can still start the overload during a night. No answer was wrong.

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

## The fix of its trigger

**Who found it.** A measurement on 30 separate workers isolated the trigger, and an independent model tester repeated it on one machine. With two workers dead and no build, the standard load's p99 was 0.4 s
without its partial boxes, and 40 s with them.

**Cause.** About 4% of the lost rows were candidates of a box with two bounded axes, and each was a cold read on another worker. That work then multiplied:

1. A request for 32,768 rows was hedged after 150 ms, like one for 100, and its reads occupied the threads of cheap searches.
2. A search that waited for rows for 1 s counted as stalled. It was hedged on the third replica, which loaded indexes and read the same rows, and other queries avoided the substitute.
3. A hedge that had lost its race ran to its end.

**Fix at every feature level.**

- A measurement of over 8,192 rows is large. A node runs one such round per core at a time, on the bulk connections, and hedges it after 5 to 10 s. The chunks' holders serve it from a queue of its own, at the priority of batches.
- A search that waits for a large measurement is progressing.
- A smaller round's hedging delay grows with its rows.
- When a request ends, its receiving node cancels the calls that still run, and a cancelled search starts no further round.

**Fix from feature level 2.** The index bounds each code's error per axis. [standby-filters.md](standby-filters.md) has the options and all measurements: with two workers dead, the p99 fell from 82 s
to 2.8 s by the bound alone, and to 0.8 s with the new index.

**Cost.** A large measurement waits 5 s instead of 150 ms for a paused holder of chunks. That includes the large batches of a version without row files; their speed was not measured.
The index has one more byte per row, and takes about 1.3 s more per 10M rows to write.

**What remains.**

- One of two nights with two workers dead still collapsed, behind a slow worker.
- On an older index, a two-axis box over 20M lost rows can exceed the timeout of 30 s. Its client's retry then repeats the work, though within the same bound.
- Searches that wait for their round hold their memory, so a flood of such boxes could fill a pool (by reading; not tested).

**Tests.** The three of `LargeMeasurementTest` fail without the bound: 480,000 remote rows instead of 160,000, 960,000 in flight instead of at most 49,152, and a lost hedge that goes on.
`StandbyFilterTest` bounds a substitute's remote rows per box.

## A substitute's row files

A substitute now refills a row file after it has been the first live replica for 90 s, instead of after the repair and 30 s more. It does not while a build runs, which the random reads would slow down, and which usually replaces the version.
Thirty seconds, as for a first replica, would refill all files of a machine that only reboots. The cost is that of the later refill: 10M remote rows per lost worker of that size. If the worker returns, the copies stay until their version is retired.
The effect of the refill on the queries' latency was not measured.

Both tests of a loss in `SubstituteCostTest` fail without it. The second shows that a rebuild reads each row once when two workers have the same row file.

## What remains in 0.6.0

A night with two dead workers meets its latency under the standard load, but [collapses at 1.6 times that load](faults-on-30-workers.md#the-fifth-series), and did so under the standard load on slower machines,
before [K1093](K1093-replacements-in-an-overload.md) and [more copysets](shared-copysets.md). A substitute reads its candidates from the chunks, and during a build it refills no row file.
`SubstituteCostTest.queryReadsNoChunkTwoMinutesAfterALossDuringABuild` is expected to fail for that. The simulation has no shared processor, so no test shows the collapse itself.
