# The barriers and fixed costs of a large build

**Problem.** At [2 billion rows](two-billion-rows.md), workers were idle for 30 to 40 s of a night, and several costs of the leader would be 6 to 25 times as large at 10 billion.
No trace of that run was kept, so the first two sections come from reading the code against its profile. Times on one machine had a load average of 60 to 350, so only ratios count.

## Costs that grew faster than the cluster

| Cost at 996 workers, 76,000 chunks and 22,000 shards | Change | Its own gain |
|---|---|---|
| Each heartbeat visited every report of an overdue call of the last 4 s | Reports expire from one queue, and down nodes are removed ten times a second | 216-241 to 34-66 µs per report of 50 nodes (microbenchmark) |
| `findEmptyPartitions` set one bit per partition and shard | It sets a worker's runs of partitions | 146-258 to 30-52 µs per shard (microbenchmark) |
| `replaceTimedOutReplicas` visited all finished shards four times a second | It visits each once, and all when a further worker times out | It was 30% of a leader's samples with 20,000 shards; not measured again |
| `HedgePolicy` sorted a scatter's durations twice per tick | They stay sorted | It was 0.8 s of 32; not measured again |
| `describeCluster` applied the placement rules to each file | Once per distinct set of replicas. It remains linear | Not measured |
| A pull copied, rotated and reversed the replica list of each chunk, and a night looked up all chunks for the few new ones | The lists are cached on first use | Not measured |
| The last wave of training had 80 tasks of 128 MB | Up to 256 trainers instead of 64 | A third of the rows per trainer (calculated) |
| The reduce tree had two children at its top, so one worker merged the results of 498 | Equal fan-outs: 6, 6, 6 and 5 | 166 instead of 498 on the slowest path (calculated) |
| Each batch reported its 256 largest counts, as a map that every level decoded | Only counts above 1/2,048 of the batch, as bytes that only the leader decodes | Not measured |

Not changed:

- **The waves of training.** The second has 32 tasks because the root has 32 children, and each trains on at most 262,144 rows whatever the dataset. The earlier forecast of a fivefold growth was wrong.
- **`ReplicaReconciler`.** It visits all 120,000 files only when the catalog's files change, which a night does about four times.
- **A simulation of the whole cluster** with 560 workers was tried as a profile, and had not finished its training after three minutes.
- **A first build's calls.** Its runs are [merged](bucketed-shuffle.md#merging-runs) at that size, so a call reads two ranges of 60 KB, not many of a few KB. Fewer calls would need 2.7 GB more scratch space.

A profile now has the leader's serial steps as spans: `Collect results`, `Place subtrees`, `Create manifest`, `Store manifest` and `Load version`.

## One stalled worker sent everyone to the leader

A level travels in pieces, each along its own tree. A worker that missed **one** piece fetched the **whole** level from the leader. With 125 pieces, a stalled worker is an ancestor of most others
in some tree, so the leader would have sent 16 MB to each of several hundred workers. This may be part of the 8 to 11 s by which `partition` grew from 36 to 400 workers.

A worker now waits while pieces arrive, and fetches only the gaps. All levels share one timeout. With one of 20 workers stalled, the leader sent 30 KB instead of 287 KB (`ValueBroadcastTest`, simulated).

## Small replies

The 380 chunks of a night's new rows have a few rows of every subtree, so each shard would call at least 380 sources, and each of those would serve 22,000 calls (calculated).
The leader now names a builder's next shards. Its first call to a source fetches the replies below 16 KiB for all of them, and `ReplyPrefetcher` keeps those in at most 1/32 of the heap.

[An earlier entry](bucketed-shuffle.md#merging-runs) rejected pulling several shards at once, because exactly-once delivery would have to hold across tasks. Caching whole replies by their request avoids that.
It applies to rebuilds on more than 64 workers; smaller clusters have few such sources.

**Tried and removed:** separate occupancy bitmaps for a worker's chunks and its row files, which would name 1 partition instead of 89 in most requests and save about 1% (calculated). Pulls then
reached a dead holder later, and `BusyHolderTest` failed on two of six seeds.

## Patches

In a trace of 60 one-core workers under heavy load, replicating a patched index took 5.8 s in the median, against 1.1 s for a whole one without load. The builder's task slot waits for it.

| Change | Three one-core AVX2 workers with 1.8M rows each, one night per variant |
|---|---|
| The base is read through a window, not with five direct reads per segment | Reading bases fell from 6.1% to 4.7-5.4% of the samples |
| Encoding and assembling have their own threads, instead of queueing four times behind subtree builds | Replication took 0.27 s instead of 0.46 in the median, and 0.51 instead of 1.02 at most |
| At most one patch more than cores runs at once | Not timed. On the 60 workers, six waiting assemblies had held 270 MB, which the shard cache gave up |

## The load limit

Stealing in the first build of those 60 workers left between 11 and 28 shards on each. With 13M rows, a worker's codes no longer stayed resident beside a build, and it had 7.7 GB of disk left before its first night.
The shard count correlated with the duration of a batch in the next night's pass by only -0.35. A worker may now exceed the mean by 2.4 shards, but by at least 10% and at most 30%. The limit rises when a worker is lost.

## The tail

A night on 66 one-core workers with 10M rows each took 185 s under the standard load, although 80% of the shards were done after 80 s (measured once, with the changes above).
One worker was 4.5 times as slow as the others. When it was marked as slow, 15 others pulled its shards at once. They shared its core, so none ended for a minute, each got a duplicate, and its row files were replaced as late.

Estimated from that trace, four slow holders took 3 to 6 s to send a shard, and 6 to 20 s to build one. Moving their shards therefore pays, but must start long before the others are idle.

- A live holder whose row files are in use sends at most one shard more than it has slots. Stolen, orphaned and duplicated tasks all count, and its unstarted tasks go first.
- Once the median holder has finished five shards, the dispatcher predicts each one's end. The earlier half takes shards from those above 1.4 times the median, before its own.
- A holder whose slow mark ends gets its queue back.

Simulated with the real dispatcher and a model of shared processors: 200 workers with 20 to 23 shards of 3 s, a deviation of 18% in speed, and three seeds. Sending costs 0.4 of building.

| Seconds | No slow worker | One in 22 is 1.5 to 4.5 times slower | The same, and sending costs 0.8 | Longest pull in the middle case |
|---|--:|--:|--:|--:|
| Before | 81-88 | 270-295 | 604-680 | 179 |
| Only the limit of three | 86-93 | 206-224 | 279-320 | 29 |
| **The limit and early moves** | 79-86 | 175-189 | 256-279 | 29 |
| The same, and a late holder starts nothing beside three moves | 78-88 | 176-187 | 256-292 | 29 |
| The previous row with a limit of two | 84-96 | 194-214 | 267-296 | 24 |
| The same with three, and late from 1.2 times the median | 86-90 | 168-190 | 253-294 | 29 |

With 996 workers, the middle case took 177 to 181 s. No night without a fault has finished on the 66 workers since this change, so its gain is only simulated.

The slowest holder still sets the time, at about 0.6 of what it would need alone. Only a [replacement](K400-replacement-cascade.md) of its row files removes that bound, and one stalled all builders for 29 s.

**The commit** of that night waited 7.4 s for the last worker to load its indexes. A worker that needs over 15 s and four times the median is dropped from its replicas, and the publication starts again.
It now confirms its durable files after 12 s, and a query loads what is still missing. Only such a straggler loads after the commit.

## What stays idle

- **`partition` waits for its slowest worker,** because only the holder can read a row file, and the placement needs all counts. Under heavy load the median worker ended after 21 s, and the last after 49.
- **Reading ahead during the training was not built.** The pass took 0.6 of a worker's 5.2 s, and reading is about a third of that. A 4 GiB worker has room for a seventh of its rows.
- **A first build's idle time** was 22 of 95 s in `shards`, in four stalls near slow marks of single workers. Every pull needs every source, and that is unchanged.
- **A worker's processor time has no peak left.** The index writer has 25% of the samples, the subtrees 15%, patches 13%, reading row files 11% and the compiler 11%. No method has over 4% of its own.
