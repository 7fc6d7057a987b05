# Searching without a row file

A replica of an index file has codes and ids, but no rows. It must still give exact answers directly after a commit, while two
workers or a zone are down. This entry records how. The options were compared by calculation, and only the chosen ones were built.
All figures are extrapolated, for 5 million rows of 64 dimensions per worker and a heap of 2.2 GB.

## Who resolves the candidates

| Option | Consequence |
|---|---|
| The receiving node | One round for all shards, but relays, quotas and pages would carry bounds instead of hits |
| **The scanning worker** | The protocol above the worker is unchanged, and a row file that fails in mid-search needs no new request. Every scanning worker calls up to all holders. |

That overloaded the substitutes of lost workers, so the caller now resolves small sets of candidates; see [failover](failover.md).

Probes travel to the rows. A row costs about 12 bytes on the network instead of 256, plus one copy of the probe and the chunk names per
call. With one candidate per worker this saves nothing; with a batch or a range query it saves most of the bytes.

The scanning worker holds memory of a search pool while it waits. If the holder also waited for a search pool, two workers could block
each other. The holder therefore counts a request in `QUERY_MESSAGES`, for which nothing waits. That is sufficient because a reply is
about as large as its request.

## Which indexes are resident

A worker answers for 290 MB of index files per version, and stores twice as much again. Its cache has 940 MB, so two whole versions
(1,740 MB) do not fit. Loading only first replicas would make every hedged call read whole index files. The chosen limits leave
the second replicas resident between builds (580 MB), and evict some of them as the next version's 290 MB arrive.

A cold replica could refuse hedged calls instead of loading. That was rejected: a worker that loses power is at first
indistinguishable from a slow one, so the hedged call is the failover. Instead, loads on demand are limited to one per core, evict
standby indexes first, and a substitute call is hedged again only after the maximum delay.

## Failures

- With shard files, searches shared every running load. By the code, a failover could then wait for a preload that was queued behind build
  tasks. Loads on demand no longer join preloads.
- If the first replica of a shard was dead and a chunk was lost, the error would have named only the dead worker. `Scatter` appends
  the reply of a reachable replica.
- Simulation seed 1263 failed a query during an outage. In a heap of 12 KB, the total limit admitted one merge at a time, and a
  relay refused the second. The first MiB of `MERGES` is now admitted whatever the total is.

## The resulting rules

| Source | Used when | Cost of one round of candidates |
|---|---|---|
| The shard's row file | The worker has an intact one. Under the build plan `on_builder`, the first replica normally does. | Local reads |
| The input chunks | The plan is `none`, another replica answers, or the row file is absent or fails a checksum | One call to each of a few workers that together hold the candidates' chunks; under `none`, to their first replicas |

A worker without a row file returns up to 4,096 candidates with their lower bounds. After the step's last reply, the receiving node or relay
drops those that the hits exclude, and measures the rest in one round, which `explain` does not list as a step. The worker measures
further candidates itself, and those of a large query.

A call sends probes and row numbers, and returns one distance per row. The probes of a request share these calls, up to
32,768 rows per round. A failed call moves to the chunk's next replica, and a slow one is hedged after 30 to 150 ms. No search
thread waits for them. A row file that fails in the middle of a search costs that query one such round, and no error.

If no replica of a required chunk is readable, the other replicas of the shard are tried. The query then gets a 503 that names the chunk and its ids. Queries that need no row of
that chunk, or find it in a row file, still succeed.

Under `on_builder`, a worker that has been the first listed replica of a shard of the latest version for 30 s without a row file
writes one from the chunks, as background work. This costs one random read per row, spread over the cluster. Older versions
are not refilled until a rollback makes them the latest.
