# The limits at 10 billion rows

10 billion rows are about 76,000 chunks and 22,000 shards per version. No such cluster has run; [half of it has](ten-million-rows-per-worker.md). Each limit was sought with a cheap stand-in, on four
cores of a shared machine with a load average of 25 to 80. Every figure is one run, so bytes are reliable, and times only to a factor of two.

## One worker with 25M rows

Measured before these changes: one core, a heap of 2,200 MiB, one replica, `skewed` rows, no queries, and an unlimited page cache.

| Build | Seconds | Of them `partition`, `shards` | Peak disk, GB | Full collections |
|---|--:|---|--:|--:|
| First | 110.7 | 26.6, 77.2 | 21.3 | 0 |
| Night with 1% more rows | 101.6 | 14.8, 85.1 | 25.9 | 8, of up to 0.4 s |
| Night without new rows | 77.4 | 13.5, 62.8 | not recorded | 1 |

Extrapolated to 400 workers, a night takes about 100 s, plus what one worker does not show: a larger upper tree, moved rows, two more replicas and the manifest.

## Disk

Measured on three workers with three replicas and 4.5M `manifold` rows, in bytes per row on all disks: 771 of input, and 487 per version.

| Peak | Bytes per row | 10M rows per worker, GB | 25M, GB |
|---|--:|--:|--:|
| First build | 1,478 | 14.8 | 37 |
| Night beside one version | 1,810; 2,010 if no scratch file were freed (calculated) | 18.1 to 20.1 | 45 to 50 |
| Night beside two | 2,240 | 22.4 | 56 |

A disk of 24 GB fits 10M rows with retention 1. A retired version stays for about 70 s, so a night that starts sooner runs beside two.

## The leader's broadcast

| Option | Verdict |
|---|---|
| Relay the bytes of each large entry, by hash | Not built. An import's update is many small entries, and each would need a source |
| A fixed tree over the members, as for manifests | Not built. A restarted node has no member list, and a dead parent is known only later |
| **The leader refers a worker to one that has just asked** | Chosen. It sends an update above 128 KiB to 16 workers, and each of those serves 16 more |

A referred worker asks the leader again afterwards, so linearizable reads are unchanged, and a failed relay costs at most 3 s, or 30 s for a snapshot.
A replica now keeps a received snapshot of up to 16 MiB, so that no level encodes it again.

`ControlPlaneBenchmark` with one coordinator, 1,000 emulated workers, 76,000 chunks and two versions of 20,000 shards, without its conversion. It emulates
only the leader's side of a referral; `CatalogRelayTest` runs the workers' side in the simulation. Seven real workers, with a fan-out patched to 2,
also relayed a snapshot over two levels after a restart.

| Leader's updates, MB; its CPU seconds | Before | After | After, worse run |
|---|---|---|---|
| Import | 2,459; 21.9 | 164; 14.4 | 1,583; 34.0 |
| Commit, two each | 439; 2.5-2.9 | 7-8; 1.3-1.4 | 7-12; 2.9-3.9 |
| Restart of all workers | 5,006; 21.3 | 80; 4.8 | 80; 8.6 |
| Peak resident size, GB | 2.5 | 0.7 | 0.7 |

The worse run had the first, costly [balancer](input-balance.md#measured), on a machine that took twice as long for unchanged code. During its restart up to 476 workers
counted as down, against none before and only the 50 stopped ones in the other run. The likely cause is that the emulated workers needed longer than the timeout to reconnect; that was not isolated.

## The leader's passes

| Found in a profile | Change |
|---|---|
| The dispatcher sorted all finished durations three times per tick: 46% of the samples of a process that led and generated 77,000 chunks, and 39% of a build of 20,000 shards | They stay sorted, and the build of 20,000 shards then had no such hot spot |
| Repair planned every file every 2 s | It decides once per replica list, and skips the healthy files |
| The searches for lost chunks, shards and manifests looked up or parsed every name | They start from the reported names, or from one plain pass |
| `RowPreloader` intersected sets with a list, which is quadratic in a worker's shards | A set |

In the benchmark's profile, these passes fell from 1,219 samples to 278, and the new balancer added 116. Unchanged code fell by up to half between the two runs, and the second was shorter, so this
overstates the gain. The idle leader still takes 15 to 21% of a core, against 17 to 20%; it also balanced the benchmark's random placement.

`RowFetcher.locateRow` was logarithmic already. Still linear, and not changed: a worker's pass over the files after each change of them, and the measurement
of an open import, at 3 to 7% of the leader's samples. A first build with 77,000 chunks also spent about 0.25 s per shard on walking all partitions in its pull.
Failure detection is unchanged, at 7 to 8 s for 1,000 workers.

## Manifests

A synthetic manifest of 21,785 shards and 56,390 subtrees has 42 MB, of which 16 MB is the upper tree. Decoded it takes 52 MB, and its router 29 MB.
Decoding and building the router took 1.9 CPU s in a new JVM, and 0.4 to 0.6 s afterwards; encoding took 0.2 s.

The review expected 1 to 1.4 GB per node at twice the rows, and that this would fail first. It does not: a node holds about 200 MB at the switch, and 110 MB
otherwise (calculated). **The file therefore keeps its summaries.** A file without them would save each node 26 MB of transfer and at most 2 s per night,
but the summaries would lose the copy on every node that repair and verification use.

What was wrong is that none of this memory counted against the shard cache's borrowing, and the 25M run fills the heap without it. Resident manifests above
1/32 of the heap now count, and so does a large one during its load.

## The build's owner

A local first build had 20,110 shards of 200 rows and dimension 16, on three workers, with a patched row limit. Its leader had one core and 2,200 MiB. It used 50 CPU s in 228 s,
had at most 789 MiB after a collection and 188 MiB of live heap at the end, and `commit` took 6.0 s. Dimension 64 quadruples the tree and the summaries, and was not run.
Of its samples, 30% were `FinishedShards.replaceTimedOutReplicas`, which visits every finished shard on every tick. That grows with the duration, and is unchanged.

## Codes stay on the heap

Moving them would add no memory to a 4 GiB worker, and the kernels read arrays. On a large machine the limit was the launcher's cap of 30 GiB, which
workers no longer have: 128 GiB give a shard cache of 32 GB instead of 13.8 GB (calculated). A worker with `-Xmx100g` built and served, but no heap of that size was filled.
With 25M rows and 4 GiB, the cache holds 0.97 of 1.4 GB, and the other codes are [paged](worker-memory.md).
