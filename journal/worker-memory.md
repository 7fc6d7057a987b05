# Worker memory

A worker has 4 GiB, half of it heap. At 5M rows per worker it reads 1.3 GB of input five times, serves 15M rows, and loads
as many of the next version. Figures are measured on 40 one-core machines with 200M `skewed` rows, one run each.

## Collector settings made no difference

The first profile (8 workers) showed up to 12 s in G1's refinement thread and 10 s of system time in the disk threads, so
I expected flags to matter. Four settings ran side by side in one warm build, on ten workers each. CPU seconds of three
workers per setting:

| Setting | Collector threads | Longest pause, ms |
|---|---|---|
| **G1, defaults** | 2.1, 2.5, 3.0 | 82, 214, 187 |
| Huge pages, fixed and pre-touched heap | 3.3, 2.5, 2.7 | 186, 124, 179 |
| The same, 8 MB regions, fixed young size, no concurrent refinement | 3.1, 2.2, 2.5 | 239, 238, 292 |
| Serial, large arrays in the old generation | 1.6, 1.6, and 1.0 on a worker with half the load | 279, 371, 220 |

None is worth a flag. The high system time was mostly a first-use cost: it fell from 10.5 s to 2.1 s in the second build.

## The page cache did

With the heap at 2 GB, 1.5 GB remained for the page cache, and some workers reread their input in every pass. Their
passes took 14.5 s in all against a mean of 6.3 s, and every barrier waited for them. A build now starts a concurrent
collection that shrinks the heap, to 0.4-0.7 GB under load. The separate checksum pass also went, since the sort by shard
reads every row anyway. Together, scan and train fell from 30.3 s to 16.7 s under load. The queries became cheaper in the
same interval, so this overstates the two changes, which were not timed separately.

## Running out of heap

The first loaded rebuild with projected codes killed several workers with `OutOfMemoryError`. No test had shown it,
because only this size fills the heap. Three budgets were wrong:

| Cause | Fix |
|---|---|
| The shard cache counted full codes only, not projected codes and tree nodes | It counts each shard's whole size, keeps room for the next version, and closes the least recently used shards beyond its budget |
| A pull called all workers at once, so a whole shard of replies was in flight at both ends | At most about 12 MB per pull is in flight |
| Unbounded stealing gave one worker 22 shards against a mean of 10, and its peers the replicas | A worker steals only up to 1.12 times the mean rows |

After all three, the heap in use at the end of a marking cycle was at most 1.3 GB on the six workers inspected, with no
full collection, and their peak resident size was 2.3 GB.

## Untried

Codes off the heap. [direct-io.md](direct-io.md) later replaced the shrinking heap, and found collector settings that do matter.
