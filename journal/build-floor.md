# A floor for builds, without demoting searches

**Problem.** Searches lost their priority beyond three fixed shares of the core, or while one of two reservations for builds was behind ([processor-shares](processor-shares.md)).

- On one core, a demoted search had 1 to 3% of a building core. A burst or a print that exceeded its share therefore waited for seconds, and was hedged.
- Only search threads were counted. In an overload the HTTP and network threads took a quarter of the core, and still ran ahead of the build.
- Demoted threads read procfs under a monitor that the network thread needed to start any search.

**Decision.** `BackgroundReservation` has one rule: while a thread of a build, a bulk transfer or the compiler is runnable, queries may use twice the time of those threads, or [five times the compiler's](K951-slow-rolling-restart.md).
The queries' time includes the HTTP, relay and interactive network threads. Once 2 s of credit are spent, a search waits before its next slice. It never loses its priority.

| Detail | Reason |
|---|---|
| The rule is relative | The tunnel and the host take an unknown part of the core, and both sides shrink with it. The build's threads get only 27 to 45% of the wall time under a normal load, so a floor of 30% of the wall time would have throttled that load |
| Cheap searches, expensive ones and batches are each entitled to a third of the queries' part | A flood of prints pauses no single query. The collector and a flood of refusals cannot stop all searches |
| A search starts anyway if a core is free | One runnable compiler thread would otherwise idle 31 of 32 cores |
| Queries earn a quarter of the cores while they wait | Other processes can starve the build, and pausing then helps only them |
| The first waiting search of a class polls the runnable threads every 2 ms | The core is otherwise idle once they run out of work |
| No sample is taken before the credit can be spent | A normal load reads procfs once in 2 s, instead of twice per 40 ms of searching. Only search threads do it |
| Builds have nice 10 on any machine | They had 7, or 13 on one core. The floor no longer depends on that value |

Pausing had been rejected earlier, because it idles the core while the build waits for the disk. Polling the threads' state in procfs solves that.

**Standby searches.** A call whose shards all have another serving replica runs in a queue of its own, with the priority and the entitlement of batches, like large remote measurements and the loads of standby indexes. It is refused at that queue's backlog.
The review proposed to refuse such work beyond a tenth of the core. That was not built: a worker cannot tell a hedge from the failover for a worker that died a second ago, or whose file is damaged, and those must be answered.

**Constants.** Removed: `NICE_OFFSET`, `EXCESS_QUERY_NICE_VALUE`, three shares, `BACKGROUND_RATIO`, `BUILD_RATIO`, `SAVING_PERIOD` and `DEBT_PERIOD`, with four thread pools. Added: `QUERY_RATIO`, `MIN_QUERY_SHARE` and `POLL_INTERVAL`.

## Measurements

Measured on three pinned one-core workers with 4M `manifold` rows, on a shared machine whose speed varied by 30% between runs. The programs alternated, three times each.
"New" is `55fc1645` with only this change, the [overload window](overload-admission.md) and the standby queue. The capacity was about 150 kNN queries a second. All sampled answers equalled a scan.

| Rebuild | 0.5.0 | New |
|---|---|---|
| Without load, s | 5.0, 5.4, 4.3 | 5.2, 4.5, 4.9 |
| **At 450 queries a second without retries, s** | 30.0, 34.8, 28.9 | **18.7, 19.6, 15.2** |
| Its ratio to that without load | 6.0, 6.4, 6.7 | 3.6, 4.3, 3.1 |
| Queries a second that were sent during it and answered | 124, 131, 151 | 88, 122, 154 |
| At 30 queries a second with a burst every 3 s: s; p99, ms | 6.5, 5.7, 7.5; 178, 188, 208 | 5.9, 5.7, 7.6; 149, 218, 269 |
| The same with 700 probes every 4 s, s | 8.3, 6.2, 8.2 | 7.3, 7.8, 10.2 |
| With 2,900 probes every 4 s, over half of the cores: s; p99, ms | 18.1, 14.7, 19.1; 748, 185, 325 | 10.9, 12.5, 17.9; 206, 292, 320 |

The last three rows predate the polling below. Below saturation there is no difference beyond the noise. Beside a query for 40% of the rows, the p50 was 29 ms against 37, in one run each.

On separate one-core machines, one run each, and **with other changes of this release:**

| | 0.5.0 | New |
|---|---|---|
| 66 workers: a night with a print every 4 s; plain nights | 89; 54 to 58 s | 73; 43 to 52 s |
| 66 workers at 750 queries a second, five to six times their capacity | Not run | 149 s, with 105 answers a second. The client stalled for 10 s at a time, which confounds this run |
| 300 workers: with a print every 4 s; plain nights | Unfinished on 380 | 50 s, with a p99 of 0.9 s; 48, 50 and 68 s |

On 66 workers the prints take a fifth of each core, so no division of it brings that night below about 1.5 times the plain one.

## What did not help, and wrong guesses

- The first version limited the debt to one sample interval, and added the minimum share in every interval. Both forgave query time: a simulated build got 22 to 28% instead of a third.
- **The worker's cost per search call is no lever.** In the profiles of 0.5.0 on 66 workers, `SearchService` took 0.35 s of a 57 s night on the network thread, of which procfs had 0.05 s. Scheduling slices took 7% of the search threads' 6.3 s.
- **The build's small steps do not queue behind its bulk work** (by reading). Pulls, patches and replica pieces run on threads of their own. Only the pass and training use the pool that builds shards.
- **Pausing idled the core after all.** A waiting search looked again only after 40 ms, but a compilation often takes 5. The busiest worker of an overload was idle for 14 to 20% of the time, and answered about a quarter less than 0.5.0.
  Samples every 15 ms, with credit for idle ones, left 3 to 9%. The first waiter of a class now polls the runnable threads every 2 ms, which leaves none: 127 to 150 answers a second, against 130 to 167 for 0.5.0 in the minute after a restart.
- **Wake-up latency is no lever either.** Beside three spinning threads at nice 10, a thread woke after 0.3 ms in the mean, and the same with nice 13 or longer time slices for them. Across scheduling groups, 20 ms slices gave 0.24 ms instead of 0.59. Not built.
  On 300 workers the median query still takes 200 ms during `shards` and 75 ms before, while searches use 3% of a core. The cause is not isolated; each step waits for the slowest of 200 workers' collections and tunnels.

**Tests.** `BackgroundReservationTest` counts the milliseconds of a simulated core, with messages and withheld time. `StandbySearchTest` and `SearchSchedulerTest` cover the standby queue.
