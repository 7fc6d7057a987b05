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
