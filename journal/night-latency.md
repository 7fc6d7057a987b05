# Query latency during a night

**Problem.** On one-core workers, a night made queries 1.3 to 2 times slower, although builds ran at nice 7. The bursts of 40 probes set the p99.

**Cause.** Nice 7 is a fifth of a search thread's weight, but one core has about five such threads: two for building, one or two for reading, the compiler and the
bulk transfers. Together they weighed as much as the search.

Measured on six pinned one-core workers with 3M `manifold` rows, 50 kNN queries a second and a burst every 0.7 s. The threads of running workers were
reniced, alternately, for two rounds of three nights each. Times are milliseconds.

| Nice value of builds | Night, s | Single: p50 | p99 | Burst: p50 | p90 |
|---|---|---|---|---|---|
| Between the nights, all rounds | | 18-24 | 46-73 | 72-94 | 106-130 |
| 7 | 3.9-6.8 | 31, 28 | 99, 84 | 112, 115 | 167, 201 |
| **13** | 3.9-8.3 | 23, 22 | 73, 80 | 79, 93 | 124, 117 |
| 19 | 4.4-5.6 | 23, 23 | 88, 67 | 90, 82 | 124, 115 |

The scheduler conserves work, so the night's time stays within its noise. At 13, searches beyond their share can still have a quarter of that weight, at 19, which keeps the
division of an overloaded core as it was.

**Only a single core gets the lower priority.** With more cores there is about one build thread per core, and another process on the machine would slow a build four times as much.

**Two kinds of thread keep their values,** although the experiment moved them too, so the gain as built may be smaller. The compiler is the best use of a core after a restart. Bulk
transfers carry the [probe](busy-workers.md) for slow workers, which a lower priority would fail more often.

**What remains.** Young collections pause a worker for 15 to 115 ms during a night, about once per 2 s. Among hundreds of workers, each step of a query meets such a pause.

## Prints during a night

**Problem.** With 10 million rows, a print every 4 s takes a fifth of a worker's core by extrapolation, and expensive searches have 15%. Prints would use up that share, and then wait behind the build at nice 19, together with every
burst that exceeds one slice.

Large batches now have a class of their own, with 40% of the cores at nice 3. Measured on one pinned one-core worker with AVX2, 5M `manifold` rows and a heap of 1,100 MiB. The load was a print of 500 probes every 4 s, which takes 1.0 to 1.5 s
idle, 10 queries a second, and a burst of 10 every 3 s. The programs alternated, with two rebuilds each.

| | Rebuild, s | Slowest print, s | Bursts: p50; p99, ms | Single kNN: p99, ms |
|---|---|---|---|---|
| In the expensive class | 23.0, 24.3 | 14.9, 13.1 | 303, 274; 1,007, 856 | 191, 263 |
| **A class of their own** | 28.3, 24.2 | 3.2, 2.9 | 112, 104; 202, 229 | 84, 118 |

The rebuild now pays for the prints while it runs; before, they ended after it. A larger share for the expensive class was not tried, because it would let large range queries slow a build too.

**A wrong guess.** I expected the build's reservations to page out the serving codes at this ratio of rows to heap. The shard cache only grew, from 275 MB to its limit.

## The serving codes during a night

**That guess was right after all.** The local worker had no peers, and so fewer sorts. On 60 machines with 10M rows each, a build reserved up to 690 MB of a heap of 2,300, and the searches of a backlog 230 more. The shard
cache yields above 5/8 of the heap, least recently used first, so it fell from 630 to 480 MB. Searches then paged their codes, and saturated the core. The build got 2 to 4% of it, and neither returned its memory nor let the codes
be reloaded, which was background work. One worker with 13M rows stayed so for five minutes under the standard load alone, and the night took 540 s.

| Change, all made at once | Reason |
|---|---|
| The indexes of a running build are evicted before any serving codes are paged out | They kept their memory, and the serving codes could not return. They are evicted whole, because a load after the switch is cheaper than paged searches |
| Serving indexes yield to builds and searches only above 13/16 of the heap | That holds 945 MB beside the peak above, and stays below the 7/8 that all pools may take anyway |
| Paged-out serving codes in use are reloaded as expensive query work | Background work queues behind the build's tasks |
| Before its commit, a build's indexes are loaded only up to half of the heap | The next sort evicted the others, and they were read again. A live heap above 65% also keeps the collector marking |

On 66 machines, the next night under the standard load took 185 s without an error, and three sampled workers had no full collection. Other changes and slow machines make its time no measure of this one. A further night, with prints, still
collapsed from one saturated worker, whose searches moved to its replicas. **Two faults of this change added to that,** and are corrected without another measurement:

- Every reservation of a query ran the eviction while the cache was above 5/8, which took 14% of a worker's samples. Queries now start it only above 13/16.
- A standby index in use had its codes paged out above 5/8. It now yields only above 13/16, still before the serving ones.

## Costs of a wide fan-out

These follow from the code, and **were not timed,** because a loopback cluster has neither the shards nor the catalog.

- A relay ran on a virtual thread, and a single core has one carrier, which does not preempt the build's bookkeeping. Relays now have platform threads.
- The receiving node looked up each selected shard in the catalog only to choose its relay, which for a batch at 10 billion rows is nearly 22,000 lookups. It now remembers the first replicas, and intersects bit sets per call.

Why workers were 40% idle during 60 prints at 2 billion rows remains unknown. Three local workers stayed busy throughout.
