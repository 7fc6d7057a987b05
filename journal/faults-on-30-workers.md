# Faults on 30 workers

Each worker is a separate machine with one core, 4 GiB and 10 million `manifold` rows. The standard load has 40 queries a second. A slowed worker shares its core with two busy loops. All figures are measured, one run each.

## The first series

These machines had AVX-512, and three of them were much slower than the others without any fault. Nights that followed each other waited up to 16 s for the previous version's disk space; the seconds are the sum of the phases.

| Commit | Condition, in order | Night, s | Moved rows | Query p50, p99 ms | Failed queries | Full collections |
|---|---|--:|--:|---|--:|--:|
| `fb2eb478` | First build | 112 | | | | 0 |
| | Night | 84 | 8% | 145, 891 | 0 | 4 |
| | Night | 82 | 8% | 129, 1,133 | 0 | **56** |
| | No build | | | 67, 582 | 0 | 0 |
| | Workers 4 and 16 slowed | 79 | 14% | 172, 1,647 | 0 | **58** |
| `44489ad9` | Night after a restart of all nodes | 126 | 23% | 152, 1,504; 5,276 after the switch | 0 | 2 |
| | Workers 7 and 25 dead, no build | | | **8,552, 36,504** | 0 | 0 |
| | The same, a night | **168** | 22% | **25,412, 80,085** | **1,759** | **163** |
| | The same, no build, on the new version | | | 57, 421 | 0 | 0 |

The collapse had a history that no test had. In the night after the restart, four holders were replaced as backlogged, and then built no shard, so 26 workers served all rows. After the two deaths the mean worker was 40% idle,
but two substitutes were saturated, with 4,400 and 7,200 reads a second, and the searches of three more workers were being shed. Once refusals began, the retries cost every worker about 30% of its core.

## The second series

Other machines, from empty disks. By then the serving indexes could take 9/16 of the heap, kNN queries kept a slot in an overload, and a holder was replaced during the pass only for a delay of 8 s.
All 412 compared answers equalled a scan. The overload is 200 kNN queries a second without retries; without a build, such workers answered 60 to 100.

| Commit | Condition, in order | Night, s | Query p50, p99 ms | Failed queries | Full collections |
|---|---|--:|---|--:|--:|
| `0c2480b6` | Night | 84 | 130, 1,244 | 0 | 3 |
| | No build | | 83, 614 | 0 | 0 |
| | Workers 7 and 25 dead, no build | | 85, 466 | 0 | 0 |
| | The same, a night | 116 | 164, **2,486**; 6,709 after the switch | 0 | 27 |
| `0283ba72` | Night after a restart of all nodes | 117 | 150, 1,367 | 0 | 5 |
| | Workers 4 and 16 slowed | 120 | 178, 1,549 | 0 | 14 |
| | Overload | **cancelled in `shards` after 280** | 3,895, 20,988 | 39,124 of 57,086 | 379 |

The overloaded night answered 63 queries a second, and no node ended. Its limit of 280 s was below the target of four nights, 336 s, so it shows neither a hit nor a miss. It made 35,053 hedges and 2,239 index loads:
the budget bounds them per query, and they still cost much of the cluster.

## The third series

Two more clusters, from empty disks, with other victims and `244b96d5`, which [sheds searches only beside spare capacity](K935-shedding-without-spare-capacity.md). All 257 compared answers equalled a scan.
The seconds run from the submission, so the slowed night includes about 16 s and the overloaded one about 10 s outside its phases, presumably a wait for disk space.

| Cluster | Condition, in order | Night, s | Query p50, p99 ms | Failed queries | Full collections |
|---|---|--:|---|--:|--:|
| A | Night | 88 | 118, 900 | 0 | 1 |
| | No build | | 72, 383 | 0 | 0 |
| | Workers 2 and 20 dead, no build | | 133, **1,287** | 0 | 0 |
| | The same, a night | 119 | 199, **2,984**; 3,496 after the switch | 0 | 10 |
| B | Night, without a fault | 111 | 187, **2,732** | 0 | **82** |
| | Workers 11 and 27 slowed | 105 | 154, 1,394 | 0 | 33 |
| | Overload | 178 | 4,329, 26,935 | 23,444 of 36,301 | 450 |

Cluster B's plain night was its worst without an overload, with 582 index loads; no samples of the workers were kept to say why. It also flatters the two ratios after it. Against cluster A's night they are 1.2 and 2.0.
The overloaded night answered 72 queries a second, and no node ended. These machines' capacity was not measured.

## What is met

| Target | Second series | Third series |
|---|---|---|
| Two dead: a p99 of 3 times that with all up | 0.8x | **3.4x** |
| Two dead, a night: 1.5x, a p99 of 2 s, no failed query | 1.4x, **2.5 s**, none | 1.4x, **3.0 s**, none |
| Two slow: the same | 1.4x, 1.5 s, none | 0.9x, 1.4 s, none |
| Overload: 4x, and half of the capacity | **Cancelled at 3.3x**; 63 a second | 1.6x; 72 a second |

With two dead workers, a night measured 2.6 and 3.8 million rows remotely, against 0.7 million without a fault, and loaded 250 to 350 indexes on demand, against under 30. The substitutes are thus the likely bottleneck, but no profile of one was taken.

## The fourth series

**Question.** What saturates a substitute during a night with two dead workers, and do the fixes since the third series meet the targets? One machine cannot answer it: its workers share one page cache and one disk.

One cluster with AVX2, in three zones, for 52 core-hours. All 2,788 compared answers equalled a scan. The seconds are the sum of the phases. A load without a build began 20 s after the kill, unless noted.

| Commit | Condition, in order | Night, s | Moved rows | Query p50, p99 ms | Failed queries | Full collections |
|---|---|--:|--:|---|--:|--:|
| `05c487f8` | Night | 73 | 6% | 106, 871 | 0 | not read |
| | No build | | | 45, 740 | 0 | |
| | Workers 2 and 19 dead, from 2 s after the kill | | | 60, **6,349** | 0 | |
| | The same, a night | 91 | 13% | 140, **2,421** | 0 | 11 |
| `db9ab8a2` | Night after a restart of all nodes | 112 | 13% | 133, 1,168 | 0 | 13 |
| | Night | 69 | 8% | 93, 1,104 | 0 | 3 |
| | Workers 11 and 27 slowed | 88 | 15% | 114, 1,295 | 0 | 1 |
| | Overload | 214 | 17% | 3,731, 23,724 | 30,527 | 371 |
| | Workers 7 and 24 dead, no build | | | 81, 710 | 0 | 0 |
| | The same, a night | **167** | 21% | **5,431, 62,095** | **5** | 77 |
| `ffea866c` | After a restart of all nodes, workers 11 and 27 slowed | 122 | 18% | 129, 1,595 | 0 | 0 |
| | Overload | **294** | 25% | 3,693, 29,032 | 43,848 | 193 |
| | No build | | | 55, 661 | 0 | |
| | Workers 7 and 24 dead, no build | | | 74, 848 | 0 | 0 |
| | The same, a night | **170** | 22% | **4,465, 73,466** | **567** | 45 |

| Target | Result |
|---|---|
| Two dead: a p99 of 3 times that with all up | 1.0x and 1.3x. **The first 15 s after the kill miss it:** cubes took 4 to 13 s while the substitutes decoded their cell files |
| Two dead, a night: 1.5x, a p99 of 2 s, no failed query | **Missed three times.** 1.2x with 2.4 s after a plain night; a collapse after each overloaded night |
| Two slow: the same | 1.3x and 1.3 s. After a restart, 1.1x of such a night and 1.6 s |
| Overload: 4x, and half of the capacity | 3.1x, and **4.3x** in the second night after a restart. About 73 and 65 answers a second, against about 120 without a build. The load was thus only 1.7 times the capacity |

**What saturates a substitute.** In the second collapse, one worker's searches took 35% of its core before the build, with 3,000 reads a second. During `shards` the host withheld 11%, and about 20% went to other processes, mainly the tunnel.
Its searches got 42%, its build 12%, and it was never idle. The first collapse looked alike. So the core is exhausted, and the build's floor is not what starves the searches.

**Why an overloaded night prepares that.** It replaced one holder, which then built no shard, and left others with up to 33 instead of 24. The next night therefore moved 21% of the rows instead of 13%, and that traffic costs every core.
The first collapse also had [concentrated substitutes](K1016-concentrated-substitutes.md). **Fixing those did not prevent the second.** The busiest substitute read 225,000 remote rows in the load before it, against 312,000.

**Not tried:** giving a replaced holder its share of the shards, moving fewer rows while workers are dead, and suspending hedges in an overload. The two overloaded nights made 29,000 and 86,000 of them, and about 4,700 index loads each.

## The fifth series

**Question.** Which methods and files take a substitute's core, and does a night with two dead workers survive after an overloaded one once those costs and the overload's hedges are cut? It needs separate page caches and disks again.

One cluster with AVX-512 in three zones, for 53 core-hours. It was about a third faster than the fourth, and its rows grew from 300M to 338M. All 1,965 compared answers equalled a scan. The seconds are the sum of the phases,
since some nights first waited up to 38 s for disk space. Each program began with a restart of all nodes and a night that is not listed, as are the nights that refilled restarted workers.

| Program | Condition, in order | Night, s | Moved rows | Query p50, p99 ms | Failed queries | Hedges; index loads; full collections |
|---|---|--:|--:|---|--:|---|
| `1dd9c433` | Night | 52 | 6% | 105, 959 | 0 | |
| | 250 kNN queries a second; one holder replaced | 145 | 13% | 4,289, 19,644 | 18,797 | 19,367; 3,608; 243 |
| | Workers 7 and 24 dead, no build | | | 51, 399 | 0 | |
| | The same, a night | 78 | 15% | 130, 1,142 | 0 | |
| | After two plain nights, 7 and 24 dead, 65 queries a second | 78 | 13% | 114, 1,145 | 0 | 10; 81; 0 |
| With [eight copysets](shared-copysets.md) | Two nights | 52, 49 | 10%, 9% | 100, 616 and 592 | 0 | |
| | 250 a second; three holders replaced | 205 | 23% | 3,453, 15,360 | 31,988 | 30,281; 3,522; 223 |
| | 7 and 24 dead, 65 a second; one more replaced | **173** | 22% | **3,934, 52,691** | **16** | 778; 1,452; 118 |
| With [K1070](K1070-hedges-in-an-overload.md) and [K1071](K1071-substitute-cost.md) | 250 a second; one holder replaced | 158 | 18% | 3,250, 17,269 | 33,594 | 14,690; 3,749; 251 |
| With [K1093](K1093-replacements-in-an-overload.md) | Night | 56 | 12% | 111, 760 | 0 | |
| | No build: 40 a second; 450 a second | | | 65, 652; 140 answers a second | 0; 9,122 | |
| | 450 a second; 126 answered | 125 | 15% | 276, 12,714 | 46,736 | 1,280; 1,091; 95 |
| | 7 and 24 dead, no build, from the kill on | | | 45, 451 | 0 | |
| | The same, a night at 65 a second | **118** | 20% | **3,715, 58,524** | **6** | 101; 725; 60 |
| | All up: no build; a night | 52 | 11% | 47, 396; 87, 679 | 0 | |
| | Workers 4 and 16 slowed, and replaced | 63 | 15% | 95, 763 | 0 | |
| | 450 a second; 138 answered | 111 | 13% | 41, 11,641 | 40,687 | 507; 365; 16 |
| | 7 and 24 dead, no build, from the kill on | | | 53, 335 | 0 | |
| | The same, a night | 80 | 17% | 136, 1,104 | 0 | 6; 318; 14 |
| | All up: a night at 20 a second; no build | 50 | 14% | 100, 556; 38, 486 | 0 | |
| | 3 and 18 dead, no build, from the kill on | | | 51, 366 | 0 | |
| | The same, a night | 80 | 18% | 133, 1,252 | 0 | 0; 251; 3 |

The medians of an overload include its refusals. The last program is `b328dd3a` with `30d3eb5e` and `ff188445`, so it lacks the later changes of the memory pools and of overdue calls.

| Target | Result |
|---|---|
| Two dead: a p99 of 3 times that with all up | 0.7x, 0.85x and 0.75x. In the first 10 s of the first run, cubes took up to 0.9 s and partial boxes 2.6 s |
| Two dead, a night: 1.5x, a p99 of 2 s, no failed query | 80 s twice: **1.53x and 1.58x** the preceding plain night, and 1.4x the slowest one. 1.1 and 1.3 s; none |
| Two slow: the same | 1.2x; 0.8 s; none. Run once |
| Overload: 4x, and half of the capacity | 2.2x and 2.1x, at about three times the capacity; 126 and 138 answers a second, against 140 and 166 without a build. One window of 10 s counted 272 |

**The collapse is a lack of capacity, and has no single cause.** With two workers dead and a build running, these machines answered 40 queries a second easily, and 65 only from an even placement. In the last collapse no holder
had been replaced, the workers were 0 to 9% idle, and the slowest searches took a third of their cores. Retries then kept the queues full. The fourth series presumably met that limit at 40, on slower cores.

**These machines never collapsed at 40 queries a second, not even before the changes.** The series therefore does not show that the changes would have saved the fourth one. It shows their effect on the overload, with two caveats:
the rate rose from 250 to 450 with the last program, and the first three overloaded nights varied by 1.4x.

**What an overload still costs.** In the first such night of the last program, the leader marked 3 workers as slow and raised the shed quarters 46 times; before, it had marked 16 to 19. Suspending both in an overload was not tried, because a slow worker
can be its cause.
