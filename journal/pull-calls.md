# Fewer and cheaper calls for a rebuild's pulls

**Problem.** At 400 workers a builder needs a few rows from nearly every source, for each of about ten shards. A call costs 1 to 2 ms of the core on each side, as much as 100 to 200 KB
of data. The [small replies](build-barriers.md#small-replies) covered only those below 16 KiB, so each larger one took a call of its own, and for a first shard two in series.

| Change | Its own gain |
|---|---|
| A pull's first call to a source returns its whole reply, up to one transfer, and the replies of the next shards that fit 256 KiB together. Omitted ones are requested again with the next call. The limit of 16 KiB is gone | 455, 420, 428 calls fell to 262, 278, 254 for 146 shards (`PullCallTest`, simulated, three seeds) |
| A page counts the rows of a row file by their bits, and selects only those that it sends. Before, each page of 2 MB selected all rows of all slices | A moved shard of 60 pages selects its rows once instead of about 30 times (calculated) |
| At most six of the eight bulk replies in production read row files, at the priority of the build. Copies, patches and blob pieces no longer wait behind them | Not timed |
| A pull starts with its local rows, not at a random source | Their 0.3 s overlap the wait for the others (calculated) |
| The parent's codebooks are fetched during the pull, not before it | One serial call per shard (calculated) |
| When a pull ends, the builder fetches the larger replies of its next shard in the background, page by page, within the same 1/32 of the heap. A large shard has the task memory to itself, so its pull overlapped no building | 4 to 13% of the bytes arrive before the leader requests their shard, with equal calls and bytes (`PullCallTest`, simulated, five seeds). Not timed |

No message changed. A source of 0.5.0 omits a first reply above 16 KiB, and the builder then makes an ordinary call.

| Rejected | Reason |
|---|---|
| Returning the first page of a longer reply too | A builder of 0.5.0 would take that stored page again and again from an avoided worker |
| Fetching up to 2 MB in advance from each source | The first shard of every builder waits for the slowest source, which would have to send most of its night's rows first |
| Calling all sources at once, and limiting only the large replies | The wait for that limit would count as the source's delay, which is the evidence for replacing it |
| Sending rows while workers idle at the pass's barrier | The builders are not known yet. At most 0.9 s of the core would move (calculated for 13 bytes per row), and each wrong guess is sent twice |
| Serving a first build's runs while they are [merged](bucketed-shuffle.md#merging-runs) | Nothing is merged at 2 billion rows. At 5 billion, each round of shards would take 40,000 small reads per worker, or 4 s of the core, from the merge (calculated) |

## On 300 workers

With the changes above, a night of 1.5 billion rows still spent 3.7 s of a worker's core in the JVM outside building, searching and collecting, and a first pull took 3.7 s of a busy core.
The figures are means of six workers' profiles of one night, which had replaced three holders (measured). The gains are what the profile shows for the removed work, and were not timed again at that size.

| Cost | Cause | Change |
|---|---|---|
| 0.85 s in `IdSet`, and rows copied singly | Once any partition started twice, a pull checked the id of every row. Among 300 sources, one such partition affects nearly all shards. Six batches had been delegated, which is the likely trigger | Rows from the builder's own row files, nine in ten, are exempt unless such a file starts twice or is replaced. `RepetitionTracker` decides that over all generations of the pull |
| 0.5 s in small direct reads | About 140 MB of copied rows exceeded the heap's share, and went to disk. Thousands of pulls each read a few rows of them | A run on disk keeps its segments below 16 KiB on the heap. Whole runs get 1/32 of the heap instead of 1/16, and those segments another 1/24 |
| About 0.4 s in threads, timers and hand-offs | Each of 3,300 stored replies passed through a group of the scatter, two virtual threads and a disk thread | A pull adds all whole stored replies in one unit of work, and scatters only the rest. That also replaces the search for a covering reply of an avoided worker |
| 0.25 s in `planPage` | It looked up the 65 runs of a request for each of its shards | Once per call |

`PullCallTest` counts 0 reads of scratch files, against 676 to 1,756 without the resident segments (simulated, three seeds), and `SubtreeSinkTest` covers each way in which the exemption ends.
A wrong exemption cannot give a wrong tree: a subtree with a surplus row fails its count.

**A seed-dependent test.** `ReplyPrefetchTest` failed on 2 of 36 seeds because no shard was waiting any more. It delays the reports of a dead holder, but the leader had replaced that holder for its
predicted backlog. The test now also checks which tasks called for the replacement, which does not depend on its time.
