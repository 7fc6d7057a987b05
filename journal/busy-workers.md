# Busy workers keep their work

**Problem.** On 36 one-core machines with 180M `manifold` rows, the standard load collapsed twice (measured at `43e7357d`). During a night, five healthy workers with a
saturated core failed the [probe](K256-slow-worker.md), and counted as slow. Their searches went to replicas without row files, whose random reads of uncached chunks then
took 30% of *every* worker's core: the median was 12 s for 20 s. With a cold JIT compiler it was 6 s for 25 s, again with chunk reads. Sixty prints at once all failed, while each
worker read 150 MB/s of chunks instead of 6.

All three mechanisms that move a search assumed that the substitute is about as cheap. It is, where the chunks fit the page cache: on loopback, a query took 32 ms of
processor time with six workers and with four. That is why no local run had shown the collapse.

**Decision.** A worker that has used over 60% of its cores in the last half second is *busy* (`ProcessorLoad`). One that waits for a disk, a link or its host is not.

| Mechanism | Change |
|---|---|
| Probe | A busy worker has three times the limits: 3 s for the round trip, 1.5 s for the disk. Recovery keeps its limits |
| Progress check | A busy worker confirms any search of its last 4 s. Before, 250 ms without a step, which a demoted thread easily exceeds, started a hedge and made other queries avoid the worker |
| Refusal for a backlog | A call with 32 or more probes was not repeated on another replica. That weakened a promise, and is [undone](prints-at-scale.md#refusals) |

| Rejected | Reason |
|---|---|
| A longer step timeout for all | Tried [earlier](rebuild-under-load.md#hedges-sustain-an-overload): a really slow worker then fails queries |
| No mark for a busy worker | Searches and the compiler can keep a worker with a slow disk above 60%, and it would hold up the build again |
| The machine's idle time | Other processes decide it. A worker that they starve *should* lose its work |
| No failover after any refusal | One slow worker then fails single queries (`SlowSearchWorkerTest`) |

**The changes have not run on separate machines.** On loopback at `a6466b0d`, a rebuild took 15 s with a slow disk and 5 s with that worker dead, without queries.

**Tests.** `BusyWorkerTest` runs each delay with a busy and with an idle processor, so the idle case is the former behaviour.

## Overload that spreads

On 66 one-core machines with 10M rows each, a night collapsed twice from a few saturated workers. One refused 20,000 searches. Its replicas admitted them up to their own backlog of 4 s, at several times the
cost, and then refused their own. The builds' threads got under 10% of such a core. **The own gains of these changes on separate machines are unknown,** and on loopback a substitute is cheap.

| Change | Reason |
|---|---|
| A replica takes over a refused search only below a backlog of 1 s | **Removed again;** `84352a36` has it. It narrowed the promise that a worker refuses at 4 s, and a night with prints on 496 machines collapsed despite it |
| No second relay repeats a call that the workers have refused | Up to three relays sent the same calls to a whole group |
| The threads of builds have a reservation of their own, a third of the searches' time | The common quarter counted the compiler, which on that worker took half as much as the searches, and so satisfied it alone |

The last was measured on three pinned one-core workers with 2.4M rows, directly after a restart, at 300 kNN queries a second without retries. A rebuild took 34 and 30 s instead of 53 and 51, in alternating runs
that also differ by the other two changes. Meanwhile they answered 176 and 214 queries a second instead of 192 and 176.

**Not fixed.** When three of the 66 workers died during a night, their replicas had neither resident codes nor row files, and all workers saturated at 15 queries a second. Clients sent each query about seven
times, and every attempt repeats the work of the workers that do not refuse it. A receiving node that refuses before its first call, while a needed worker has just refused, is untried.
