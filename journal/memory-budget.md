# One memory budget per node

## Problem

Requests within every documented limit ended nodes of 0.1.0 with `OutOfMemoryError`.

| Load | Cause |
|---|---|
| 40 machines each upload one 32 MB chunk at a time, with indexes 40 × i + j | One worker stored all chunks of a round. Senders pushed whole chunks, and it held each up to three times. |
| 8 batches of 10 queries with k = 10,000 and 1 KiB labels | Each request held 100 MB of labels. Workers read 8 MiB per call, for any number of calls. |
| 50 readers of 1M-hit answers at 500 kB/s | The limit on large searches ended with the search, but an answer holds 16 MB until it is sent. |

Heap fractions were spread over seven files and added up to more than the heap. Most limited a caller, none its callees.

## Options

| Option | Outcome |
|---|---|
| One semaphore of bytes | Not built. Two nodes that hold uploads and forward them to each other deadlock, and slow readers block everything. |
| Fixed partitions of the heap | Not built. The shard cache and builds already took 80%, and the rest of 1 GiB does not hold one largest request of each kind. |
| Ordered pools, each with a limit and a guarantee, under a common total | Chosen. Order excludes deadlock, and an empty pool admits any one reservation, so every heap makes progress. |
| Stop reading a socket while the storing worker is full | Not built. Replies that would free the memory share that connection. The worker pulls an upload instead. |
| Reserve a query's worst case on the receiving node | Not built. A radius query on 40 workers can return 10 MB and usually returns under 1 KB. Replies count on arrival; kNN and large searches also reserve their expected cost first. |
| Always stream labels | Not built. Answer order is random in the label files, and a failure after status 200 cannot name its cause. Only label sets above 1/32 of the heap are streamed. |
| Disconnect every slow client | Not built. It would break slow links that 0.1.0 served, even on an idle node. A refusal triggers it instead. |
| Storing worker `(index + index / n) % n` | Not built. It fixes stride n and breaks stride n - 1. With a multiplicative hash of the round, no worker gets more than 3 of 40 chunks at either stride (simulated). |

## What the mixed overload found

No node ended in any run with the budget, but the first design failed the test in other ways. All figures are measured.

1. **Starvation.** Batches and 1M-hit queries shared a pool, and small reservations could overtake waiters. The test, which
   waits for each kind of request to be accepted, timed out after 5 minutes. Batches got their own pool. The test had also
   required a scan and a query to win one of about two reader slots, which is chance; they now count as one kind.
2. **Overtaking was the wrong guess.** Chunk uploads then kept label uploads out: 2 of 599 were accepted in a minute, even
   with a larger pool. With waiters in order, 3 of 82 and 3 of 88 were.
3. **A streamed answer broke after about 50 s.** The first guess was the rule for slow clients, which got 30 s of credit for
   socket buffers. The cause was that late replies to hedged label reads stayed counted until the request was refused.
4. **Small queries were refused,** 12 of 369 with 1 GiB heaps. The first guess was that batches took all search threads, so
   two are now kept free. The cause was the backlog rule, which counted batches and single queries together.
5. **On two cores** for all six nodes, batches of dimension 2,048 time out, and work of the lowest priority hardly runs.
   Memory cannot fix that; it needs admission by processor cost.

## Measurements

Loopback clusters of three workers with two processors per JVM, on a shared 32-core machine at a load of 20 or more.

| Load | Heap | 0.1.0 | With the budget |
|---|---|---|---|
| 12 uploaders of 32 MiB chunks for one worker | 512 MiB | A worker ended in 2 of 3 runs | 56 to 80 chunks in 6 s, none refused |
| 8 labelled batches | 1 GiB | The node ended within 9 s | 103 answers in 60 s, none refused |
| 50 slow readers | 512 MiB | The node ended after 9 s | 2 answers and 480 refusals in 12 s |
| 50 slow readers | 1 GiB | Survived in all runs, with nearly empty caches: 52 answers in 60 s | 21 answers and 1,946 refusals in 60 s |

Alternating runs with 2.2 GB heaps and 500,000 rows of dimension 64, before findings 2 to 4 were fixed. The differences
are within the machine's noise.

| | 0.1.0 | With the budget |
|---|---|---|
| Median kNN latency, k = 10, ms | 4.21, 4.25, 3.27 | 4.31, 3.16, 3.44 |
| Median latency of 40 queries, k = 100, ms | 26.1, 21.6, 16.7 | 21.8, 15.9, 22.5 |
| Four uploaders, MB/s | 329, 304, 316 | 258, 324, 347 |

## Limits and extensions

- Reservations are estimates, read from the allocating code. No test fills the caches during an overload.
- Sorting hits is counted at 88 bytes each: two heaps of 2^20 entries have arrays just above 8 MiB, which take two G1
  regions each. Merging the sorted parts directly would need about a third of that.
- More probes per request need no new bound on a worker's working memory, because `SearchWaves` divides them.
- Pooled direct buffers fit into `PiecePipeline`, and a processor cost into `ReplyAdmission.Cost`.

## The resulting rules

A node's memory depends on its heap size, not on the dataset or the load. Code reserves an estimate of its bytes from the
node's `MemoryBudget` before it allocates them; replies from workers count when they arrive. `MemoryPool` defines every
fraction of the heap.

| Pool | Holds | Limit | When it is full |
|---|---|---|---|
| `small_requests` | The body, hits and labels of a request up to 1/2,048 of the heap, and up to 1/64 of the pool's free bytes, until its response is sent | 1/16 | 503 within 1 s |
| `batch_requests` | The same up to 48 MiB | 1/4; admits up to 1/8 | 503 within 1 s |
| `large_requests` | The same above 48 MiB | 1/4 | 503 within 1 s |
| `manifest_loads` | The manifests that running queries have loaded, up to 32 MiB each | 1/16 | Waits until the query's deadline |
| `uploads` | Received chunks, and three times the size of received labels | 1/3; admits up to 1/6 | 503 within 0.2 s |
| `upload_writes` | Uploads on the storing worker | 1/8 | The next worker after 5 s |
| `decoders` | The Parquet pages and HDF5 chunks of the files that a worker reads | 1/3 | Waits; 400 for a file above the limit |
| `imports` | Chunks that a worker reads or generates | 1/8 | Waits |
| `build_tasks`, `sorts` | Subtrees, each at most 1/16 of the smallest worker's heap; partitions being sorted, samples being sent, and the buffers of index writers | 1/8 each | Waits |
| `index_images` | New index files, until they are replicated and loaded | 1/16 | Waits |
| `query_messages`, `merges` | Probes from other nodes; the hits of relays and scans | 1/16, 1/8 | The next replica or relay |
| `small_searches`, `batch_searches` | Searches and label reads on a worker | 1/16, 1/8 | The next replica after 2 s; large batches queue |
| `background_searches` | Large range searches and scans on a worker | 1/8 | The next replica after 10 s; a scan waits |
| `transfers` | Requested pieces of files, forwarded pieces of manifests, and remote input rows | 1/16 | Waits |
| `build_cache` | Samples and sorted rows | 1/4 | A sample is reread in 2 MiB pieces; sorted rows go to scratch files |
| `sample_cache` | The training samples of earlier builds | 1/64 | Read again from the chunks |
| `tail_cache` | Unindexed rows with their columns and indexes, until a version has them or for an hour after their last use | 1/8 | They are fetched and indexed again |
| `filter_cache` | The masks of filters, and dense copies of their matching codes, until 20 to 30 s after their last use | 1/8 | Masks are recomputed; the index's own codes are scanned |
| `manifest_cache` | Routers and decoded manifests, each about the size of the file | 1/16, but at least two routers | Manifests are dropped before routers, and read again from disk |
| `shard_cache` | Resident indexes | 3/7, of which 3/16 is its own | Codes are paged out |
| `catalog` | The estimated size of the catalog above 1/32 of the heap | None | The other pools get less, down to their guarantees |

- **Total.** All pools but the manifest cache share 7/8 of the heap. Build tasks are guaranteed their whole limit, and the other pools except the
  caches 424 MiB together, or 41% of a heap below 1 GiB.
- **Borrowing.** The shard cache exceeds its own part only while all pools together hold at most 5/8 of the heap. It shrinks
  as other pools grow, so a full shard cache makes no build or request wait.
- **Progress.** An empty pool that is not a cache admits one reservation even above its limit. Waiters are served in order.
- **No deadlock.** The pools have a fixed order. A holder waits only for later pools, on its own node or on another.
- **Control traffic.** Heartbeats, catalog updates and Raft reserve nothing. A late heartbeat is
  polled on its own connection.
- **Outside the pools.** A connection lane produces no large reply while 1/32 of the heap, at most 48 MiB, waits to be
  sent. A builder holds one reply per call in flight. A sort briefly holds up to one more copy of its rows. Direct I/O uses pooled buffers outside the heap: of 2 MiB until they total 1/8 of its size,
  and of 128 KiB beyond.
