# The night on 66 workers, change by change

## The question for separate machines

Which changes shorten a night where TLS, the tunnel, the collector and the queries share one core with the build, and where the machines differ in speed? The last redesign gained 2.6x on one machine and nothing on 400,
so one machine cannot answer. 66 workers are the smallest cluster that uses relays, broadcasts and prefetched replies, as 400 do. Each has 5 million rows, as at full size.

## Results

One cluster of AMD EPYC machines with AVX2 had 330 million `manifold` rows and the standard load. It cost 49 core-hours. Each commit took a restart of all nodes, so its first night had cold JVMs and no cached sample.
All figures are measured, in this order, and every compared answer equalled a scan. The commits combine several changes; their own entries have their separate gains.

| Commit | Adds | Nights, s | Moved rows | Replication, bytes per row | p99, s | Other nights, s |
|---|---|---|---|---|---|---|
| 0.5.0 | | 58, 57, 54 | 12-14% | 29-30 | 0.7-1.0 | With prints 89. Four workers at a third of their core 122 |
| `de637230` | The error byte, fewer pull calls, the build's floor, the budget of extra calls, index priorities | 87, 50, **43** | 15-17% | 31-38 | 0.6-1.0 | |
| `5e6927e5` | Fetching ahead, direct reads, an early manifest | 75, 52 | 17% | 34-35 | 0.8, 2.0 | With prints 73. At 750 queries a second 149 |
| `e0653bcd` | Placement by speed, one call per holder, shedding of searches | 69, 54, 48 | 13-14% | 38-43 | 0.7-0.9 | Four other workers at a third **69** |

| Seconds of the mean worker | Building | Searching | Collector and compiler | Other JVM | Network threads | Outside the JVM | Withheld | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0, second night | 14.9 | 6.3 | 3.5 | 3.0 | 2.4 | 7.4 | 3.2 | 15.3 |
| `de637230`, third night | 14.2 | 4.9 | 2.3 | 2.4 | 1.9 | 6.5 | 2.6 | 7.6 |
| `e0653bcd`, third night | 14.4 | 5.6 | 2.3 | 2.5 | 2.2 | 7.1 | 3.0 | 10.7 |

## What this cluster showed, and what it hid

- **A night without a fault gained little here,** and the later commits were no faster than the first. The mean worker is busy for 35 s or more, a quarter of it with queries, so only the waiting could go.
- **The compiler confounds short series.** It took 8.7, 2.5 and 1.0 s of a worker in the first three nights after a start. A comparison needs the third night.
- **One placement spoils the next.** The slowed and the overloaded nights moved rows that later nights had to move back, so this series understates placement by speed. A cluster for such comparisons should be rebuilt after each fault.
- Slow workers cost 1.4 times a night instead of 2.2 times.
- The overload was five times the capacity, not three, and its client stalled for seconds, so that night says nothing about the target.
- The costs that grow with the workers were small: training took 3 s, and the commit under 1 s. [300 workers](night-at-full-size.md) showed them.
