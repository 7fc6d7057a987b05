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
