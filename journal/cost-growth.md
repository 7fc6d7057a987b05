# Ten times the corrections, datasets and attribute bytes

**Problem.** [K745](K745-corrections-stall-queries.md) and [K963](K963-many-datasets-delay-restart.md) grew faster than their jobs, and testers found both. No test compared two sizes.

**Decision.** `CostGrowthTest` counts five resources of three simulated workers and their coordinators. The bytes that the JVM allocates stand for the processor time, since the simulation runs on one thread and its own work takes no simulated time.
For corrections and datasets it compares the last tenth of the job with the first. A comparison of the totals would hide a quadratic term behind the fixed cost of the import and the build.

| Simulated, seed 1 | Units of work | Network, kB | Written, kB | Reserved, kB | Allocated, MB |
|---|--:|--:|--:|--:|--:|
| Corrections 1 to 15, each with two queries | 1,416 | 376 | 9.4 | 70 | 42 |
| 136 to 150, after the merge of the edit files | 1,422 | 451 | 9.5 | 70 | 52 |
| 136 to 150, without a pause | 1,419 | **2,032** | 9.5 | 70 | 109, with a colder JIT compiler |
| Datasets 1 to 10, each built and queried | 1,706 | 376 | 61 | 111 | 55 |
| 91 to 100 | 1,704 | 382 | 61 | 121 | 86 |
| 2,000 values of 100 bytes: an import, two builds, a query and a correction | 2,154 | 2,950 | 2,694 | 1,114 | 234 |
| Of 1,000 bytes | 2,198 | 20,179 | 18,816 | 2,611 | 540 |

**Found.** [K1121](K1121-correction-bursts.md). The allocations for a new dataset also rise with the number of datasets, by a factor of 1.4 to 1.9 from 10 to 100 (ten seeds). That is within the test's factor of 4, and its cause was not examined.

**Check.** Without the merge of edit files, the test of corrections fails with 5.4 times the network bytes.

**Limits.** The datasets are tiny, and no node restarts. The allocations miss a loop that allocates nothing.
