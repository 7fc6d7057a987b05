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

## Too little memory must cost only time

Release 0.2.0 needs a shard's whole index on the heap, 56 bytes per row, and it pinned all indexes of a request at once. These cases
ran as real processes with `skewed` rows, a 1 GiB heap and 4 visible cores unless stated. They are measured, one run each, on a shared
32-core machine with a load average of 20 to 150, so bytes and errors are reliable and times only to a factor of about two. All versions that
answered returned the same ids.

| Case | 0.1.0 | 0.2.0 | With changes 1 to 4 |
|---|---|---|---|
| One worker, 12M rows: kNN at the origin; batch of 64 | 0.1 s; 1.0 s | 503; 503 | 0.8-7.4 s; 2.6 s |
| Survivor of three workers, 11.2M rows: the same | 0.1 s; 1.1 s | 503; 503 | 0.8 s; 2.7 s |
| 12 kNN queries that alternate between two versions of 7M rows | 0.03-0.36 s | 0.15-5.4 s, and no 503 in this run | 0.16-3.1 s |
| Rebuild of 6M rows: bytes read; time | 7.1 GB; 20, 22 s | 10.1 GB; 27, 31 s | 7.1 GB; 19, 18 s |
| Rebuild of 7M rows | 8.2 GB; 14 s | 20.0 GB; 56 s | 8.2 GB; 23 s |
| 512 MiB, serving 5M rows: build of 16,000 `uniform` rows of dimension 2,048 | `OutOfMemoryError` | unfinished after 70 s and 46 GB | 21, 27 s; 9.1 GB (32 cores) |

**1. Shards are searched in turn.** This alone removes every 503 (1.6 s and 2.5 s in the first row). An index that does not fit is dropped
after its searches. Evicting the least recently used one would make a query that cycles through more than the cache miss every file.

**2. The shard cache borrows.** Only 3/16 of the heap counts towards the total, and the rest is returned once all pools exceed 5/8. This alone
brings the rebuild of 6M rows to 7.1 GB. Both fractions were guesses, and stayed:

- With 2,200 MiB, one core and 5M rows on each of three workers, two rebuilds under queries held 629 MB of indexes until `commit` and 826 MB at
  the switch. The other pools peaked at 328 MB, and eviction would start at 1,442 MB together. There was no full collection.
- A higher borrowing limit has no room. With 584 MB reserved of 1 GiB, full collections left up to 676 MiB, and five or six ran per
  rebuild, 70 ms each, in its last seconds.

**3. Training samples are reserved before they are read.** With changes 1 and 2 the wide build finished in 36 s, but with about 130 full
collections. At dimension 2,048 a sample is most of a 32 MiB partition, and every step held a copy that no pool counted:

| Copy | Now |
|---|---|
| The sample and the candidates grew by half at a time, were copied into groups, and only then offered to the cache, which counted their length and not their capacity | Counted first, reserved, and stored in exact pieces of at most 2 MiB. Candidates hand their reservation to the sample |
| A refused sample was still built whole, for all tree nodes, in every round and for every pull | Only the requested tree nodes' rows are read, one piece at a time |
| A reply held the rows unpacked, packed, and as a message; its receiver unpacked all of them again | Blocks of 1 MiB on both sides, and the two packed copies are reserved |
| The trainer's block, and the index writer's two, grew by half at a time | Allocated once |

G1's 8 MiB regions made it worse, because each array above 4 MiB takes whole regions: one dump had 335 MiB of arrays in a full 512 MiB heap.
The change leaves 4 full collections. I expected it to make the build fast too, but it takes 16 s even with 1 GiB and everything cached.
Nearly all of that is `train`, whose levels send 7 MB of centres, so the upper tree of such rows appears to be very deep.

Still uncounted: a builder keeps all replies of one source until the last has arrived, which is a whole shard in a small cluster, and the index
writer copies a segment, which is a whole subtree at high dimensions.

**4. Resident splitters have no padding.** The kernels want 32 centres, and a node above small leaves has two or three. A search now pads a copy for
the few nodes on its way to the seed. Resident size in relation to the file, for clustered rows:

| Dimension, leaf size | Padded | Now | Estimate |
|---|---|---|---|
| 64, 1,024 | 1.08 | 1.06 | 1.68 |
| 64, 1 | 2.47 | 1.20 | 1.96 |
| 2,048, 8 | 2.13 | 1.14 | 1.63 |
| 2, 4 | 4.29 | 3.83; 8.24 for equal rows | 11.2 |

The estimate was 1.25 throughout. It now assumes as many leaves as the file can hold. Its excess costs little, because the actual size replaces it
after each load.

**5. Codes are paged out.** Changes 1 to 4 left the first three cases up to 20 times slower than 0.1.0, because every query reread and parsed
whole files. The plan was to read single segments, which have a checksum in the file. But a segment has up to 1.6 MB, and a scan often needs only its
first stage, for the tiles that pass their block boxes. So I did not build that, and paged by stage and tile instead, 16 KiB each. Their checksums are
computed from the verified heap copy when it is freed, which leaves the file format as it is. Mapping the file would have had no checksums.

| Case, after the first queries | 0.1.0 | Changes 1 to 4 | With paging | Its first query |
|---|---|---|---|---|
| 12M rows: kNN at the origin; batch; box on two axes | 0.1; 1.0; 0.08 s | 0.8-7.4; 2.6; 0.7 s | 0.1-0.25; 0.7; 0.19 s | 1.7 s |
| Survivor: the same | 0.1; 1.1; 0.12 s | 0.8; 2.7; 0.6 s | 0.1; 1.3; 0.17 s | 1.5 s |
| Two versions | 0.03-0.36 s | 0.2-3.1 s | 0.06-0.27 s | 2.5 s |

A local index of 6M rows with a 160 MiB heap, so four times its cache; 150 kNN queries at stored rows, one thread, files in the page cache. Mean
milliseconds per query, including compilation; the three runs of 0.1.0 and of paging alternated:

| Rows | 0.1.0 | 0.2.0 | With paging |
|---|---|---|---|
| `skewed` | 25, 25, 29; median 2 | 52; median 40 | 8.9, 9.4, 9.7; median 3 |
| `manifold` | 12, 14, 20; median 7 | 184; median 181 | 21, 23, 39; median 15 |

`manifold` remains about 1.7 times slower than 0.1.0. I did not profile it; one row that reaches the packed stage needs all three pages of its tile.
With everything resident, the indirection is within the noise: 11.0, 12.0 and 13.4 ms against 11.8, 12.5 and 12.6 ms.

## Untried

Keeping the first stage of paged-out codes resident. Paging out in the background before the first query.

Codes off the heap. [direct-io.md](direct-io.md) later replaced the shrinking heap, and found collector settings that do matter.

## The resulting rules

| Data | When a worker loads it |
|---|---|
| Index files of the shards that it answers for, 57 or 58 bytes per row of 64 dimensions | during the build, before the version is published, while all resident indexes fit into 43% of the heap |
| Its other index files of a latest version, second replicas before third ones | after the switch, while all fit into 28% of the heap; idle ones are evicted above 36% |
| Any other index file | when a query needs it, two files at a time and one more per 2.3 GiB of heap; an index of an older version is evicted after 2 s without queries |
| Cell files and row files of the shards that it answers for; under the plan `none`, the chunks whose first healthy replica it is | into the page cache, up to 60% of the memory outside the heap, but at least half of the heap size; cell files first: during the build as far as both versions fit, otherwise after the switch |

A worker answers for the shards of a latest version whose first healthy replica it is, as the leader reports it. Their indexes are evicted last, so hedged
calls do not displace them. Builds and large requests can reclaim the cache down to 19% of the heap. The next version's indexes are evicted first, and those that queries use are paged out only once all pools together exceed 13/16 of the heap.

A query is answered with a cache of any size. A local index follows the same rules, with half of the heap as its cache.

| Indexes in use | What a query reads | Speed |
|---|---|---|
| Fit into the cache | No index file | Full |
| Up to about 7 times the cache, at 64 dimensions and the default leaf size | Codes are paged out as far as necessary. A scan reads and verifies the 16 KiB pages that it reaches | Half to a third from the page cache; otherwise the disk's |
| Larger | Each remaining index file, whole and in turn | Many times slower: add workers or memory |

A worker reads an index file whole before it pages out its codes, so the first query that needs it is slow. Codes return to the heap
when there is room, or in place of those of an index that has been unused for a minute.

Workers on one host share its memory equally. Builds evict no rows from the page cache. Rows that are not loaded yet are read from the disk, concurrently, so queries are slower
for the first seconds of a version.
