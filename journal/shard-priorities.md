# Which indexes stay resident

**Problem.** `ShardCache` had grown a rule per incident: four limits, two shares, two timeouts and nine eviction calls in different orders. A design review and a count of events on 30 workers with 10M rows found three faults.

- A standby index that a hedge loaded paged out serving codes that had been idle for 2 s. An index with an open lease could count as idle.
- Two versions of 610 MB exceeded the cache's 985 MB, so each switch loaded 245 to 538 indexes on demand, with a p99 of 1.4 to 6 s for 5 s.
- At 5M rows, idle standby indexes kept their place while the next version's were refused, so the commit reread about seven of a worker's ten.

## Decision

An index has one of four `ShardPriority` values. The indexes of a priority get what the higher ones leave of its limit, and an excess is taken only from that priority. So none can displace a higher one.

| Priority | Limit, together with the higher ones | An excess |
|---|---|---|
| Serving | 9/16 of the heap, and 7/16 while a build runs | loses its codes, least recently used first |
| Upcoming | 5/8, less the other pools; before the commit it is loaded only up to 3/8 | is evicted, and loaded once the worker has no task, or at the commit |
| Requested in the last minute: a standby, or of an older version | 5/8; it yields to a build only above 13/16 | loses its codes |
| Standby | 9/32, and 5/32 while a build runs | is evicted |

The substitute of a dead or slow worker has rank 0 for those shards, so they are serving. A hedged standby stays for a minute instead of 2 s, and loses its codes instead of being evicted, so it is read at most once a minute.
Standby loads have their own permits and run at the standby searches' priority.

Removed: `UPCOMING_FRACTION`, `STANDBY_LOAD_SHARE` and `STANDBY_KEEP_SHARE`. Added: the standby limit and `BUILDING_FRACTION`. Both timeouts remain, with one meaning each.

## Options

| Option | Verdict |
|---|---|
| One limit of 3/4 for every priority | Not built. Idle standbys would fill the heap above the threshold for marking, and be evicted and reloaded with every large request |
| Requested above upcoming | Not built. After a minute of hedges, the next version would not fit at its commit |
| Standby limit of 1/3, and upcoming indexes up to 5/8 during the build | The first version. On 66 workers the marking cycles of a night rose from 7.6 to 8.6; see [K752](K752-full-collections.md) |
| Keep the builder's objects instead of parsing the file image | Not built. Opening all indexes of a night takes 0.22 s of a worker (measured), and verifies the bytes that are replicated |

## Measured

On 66 one-core workers with 5M rows each, `Load version` fell from 0.52 s to 0.41 and 0.27 s with this change alone. That night had one load on demand in the whole cluster.

One pinned one-core worker with 5M `manifold` rows and half the usual heap, which are the proportions of 10M rows, under 10 queries a second. The programs alternated, with two nights after each start; the machine was busy.

| Second night, three runs | Night, s | Commit, s | p99 in the 4 s after it, ms | The same in the first night, on a cold JVM |
|---|---|---|---|---|
| 0.5.0's rules | 14.9, 14.6, 13.0 | 0.07, 0.09, 0.05 | 188, 231, 78 | 171, 333, 325 |
| Priorities | 13.3, 14.6, 14.2 | 0.48, 0.45, 0.51 | 59, 63, 103 | 66, 309, 340 |

That p99 is the slowest of about 40 queries, so only the warm nights suggest a gain.

On 30 workers with 10M rows each, a night with 0.5.0's serving limit of 3/7 had 23 loads on demand, and a p99 of 0.76 s after the switch against 0.70 s before the night.
**Three later nights had 154 to 175, and one a p99 of 5.3 s.** Full disks and slow machines had left up to 37 shards on a worker, or 1.1 GB. Two such versions cannot be resident together, and one exceeded the limit, so
its codes were paged. With two workers dead, such workers were saturated, and the p99 was 36 s. The limit is now 9/16 outside a build; that was not measured. A worker with more than about 20 shards of 30 MB still loads the remainder after the switch.

The commit is longer because it now loads the whole version. With 10M rows and a disk of 500 MB/s, that is about a second for the 12 indexes that did not stay (calculated).

## The page cache

The next version's cell files displace serving rows during a night, and that stays. Rows are a cache with a hit rate of 62% at 5M rows and 19% at 10M, and a query's misses are already [read concurrently](row-prefetch.md).
Loading the cells after the switch instead made cubes 7 to 14 times slower for 10 s, and loading them in the commit would add their 320 to 640 MB to it. Preloading takes 0.13 s of a worker's night (measured).

The rows and standby indexes of a new version take the whole disk and half of the core for two seconds. They now start after `activate`, which waits for every worker. That gain was not measured alone.

**Tests.** `ShardPriorityTest` and `ShortCommitTest.standbyIndexesAreLoadedOnlyAfterTheActivation`. Each failed without its change.
