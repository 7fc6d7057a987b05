# K951: a rolling restart under load delayed queries by seconds

**Found by** the reproduction script of [K258](K258-rolling-restart.md), on `2e5a2146`: six one-core workers with 3M rows, at half of their query capacity. No release had the bug.

**Causes.** A timeline of each worker's processor time and hedges, beside the leader's log, showed three. A restarted worker compiles for about 10 s after it is ready, and in that time it also substitutes for the next one.

1. The [build's floor](build-floor.md) counted the optimizing compiler as a build, and paused searches until it had a third of the core. In 0.5.0 it had about a sixth. A substitute needs 60 to 80%, so it fell behind.
2. The limit on [shedding](search-shedding.md) counted down workers, but not starting ones. One second after the stopped worker's first heartbeat, the leader therefore shed all searches of its late substitute, for at least 48 s.
   Four workers then did the work of six, and the next restart repeated that.
3. A substitute treated the shards of a starting worker as standby ones, although all their searches reached it. They ran at the priority of batches, and their indexes could lose their codes.

**Fix.**

1. Queries may use five times the compiler's time, which is the ratio of their scheduling weights. Builds and transfers keep the ratio of two.
2. A worker that queries avoid counts against the limit, whether it is down or starting. The limit now holds at all times: a worker beyond it takes back a quarter in each period.
3. A starting worker ranks after the other replicas, except in its own view. At first that also made its substitutes decode cell files, which `CellFileRefillTest` caught.

**Cost.** While the compiler and a build both have work in an overload, the build gets about a tenth of the core instead of a sixth (calculated). A worker with a slow processor takes its searches back when down or starting workers use up the limit, as it would have kept them in 0.5.0.

| Program | p99 during the restarts, ms | Failed queries |
|---|--:|--:|
| `2e5a2146` | 4,163; 8,102; 11,809 | 0; 36; 506 |
| 0.5.0 | 386; 304 | 0 |
| With the fix | 484; 1,105; 211 | 0 |

All runs are measured on a machine whose other cores were busy. The three changes were not measured separately.

**Wrong guess.** The script had passed at `44489ad9`, so the five later commits on the query path were the suspects. All three causes are older; the substitute was merely just fast enough in those runs.

**Tests.** `BackgroundReservationTest.compilerDelaysNoSearchBelowFourFifthsOfTheCore`, `ExtraSearchWorkTest.lateWorkerKeepsItsSearchesWhileAnotherStarts`, `SearchSheddingTest.quartersReturnOnceAbsentWorkersUseUpTheLimit`
and `RestartedWorkerTest.substituteOfAStartingWorkerSearchesAtTheNormalPriority`.
