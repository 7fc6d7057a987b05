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
