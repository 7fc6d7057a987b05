# Query speed

[docs/queries.md](../docs/queries.md) describes the result, and [shard-format.md](shard-format.md) the starting point.

## The problem

On eight one-core machines with 20M `skewed` rows, p99 was 1,070 ms idle and 2,500 ms during a build, against targets of
100 and 250. A query cost each worker 3 to 4 ms of search, which a rebuild also pays. On 2M `manifold` rows, exact 10-NN
took 15 to 20 ms against a target of about 6, and was bound by reading 53 MiB of codes.

## How it was measured

All figures are measured unless marked, on a 32-vCPU AMD EPYC VM with AVX-512. **It was shared and overloaded** (load
average 10 to 280), and identical runs differed by up to 2x. Counts are exact. Only the comparison with Faiss alternated
three times; the before and after times below come from single runs of three passes, and show large effects only.
[The benchmarks' README](../benchmarks/README.md#search-on-one-core) has the commands. Runs compared 25 answers with a scan,
except that the one in the `skewed` row of the second table hit its time limit before that check.

## Against Faiss IndexFlatL2

One core, k = 10, three alternating rounds, load average 19 to 30. Our figure is the median of a round's three passes.

| Input | Mean ms | Faiss ms | Ratio | Queries/s in batches of 60 | Faiss |
|---|---|---|---|---|---|
| `manifold`, 2M | 6.0, 5.3, 5.4 | 36.2, 28.1, 24.3 | 6.1, 5.3, 4.5 | 362, 249, 451 | 169, 290, 253 |
| `uniform`, 2M | 18.8, 11.7, 13.3 | 26.0, 28.7, 29.7 | 1.4, 2.5, 2.2 | 144, 190, 161 | 254, 236, 263 |
| Real descriptors, 80,000 | 0.85, 1.33, 0.91 | 1.36, 0.88, 1.02 | 1.6, 0.7, 1.1 | 978, 874, 958 | 4,405, 4,871, 6,477 |

The 5x latency target on `manifold` was met in two rounds of three, and the 2x batch target in one. **The 3x target on
`uniform` is missed,** and on 80,000 real rows there is no gain over a flat scan.

| Mean ms, first round | k = 100 | k = 1,000 | Radius, 100 hits | Box (hits) |
|---|---|---|---|---|
| `manifold`, 2M | 8.8 | 20.9 | 6.2 | 10.0 (98) |
| `uniform`, 2M | 22.7 | 56.3 | 16.6 | 179 (80,419) |
| Real descriptors, 80,000 | 2.2 | 6.1 | 1.7 | 1.4 (504) |
| `skewed`, 20M in 82 shards (k = 10: 2.1) | 3.2 | 7.9 | 3.4 | 6.8 (804) |

## Projected codes

Rotated data defeats hyperboxes on the input axes. Three designs were considered:

- **All codes in a rotated basis** adds no bytes, but leaves box queries without a filter.
- **Projections derived from the existing codes at load time** adds no file bytes, but the error margin is a fifth of a
  leaf's range (calculated).
- **16 principal directions per subtree, with their own 4-bit codes,** was built. Soundness needs only that the basis does
  not lengthen vectors, which is checked, so four orthogonal iterations on 512 rows suffice.

| | Before | After |
|---|---|---|
| `manifold` 2M, k = 10, mean ms | 27.7, 34.0, 26.1 | 5.2, 5.0, 6.0 |
| `skewed` 20M, k = 100, mean ms | 14.1, 12.2, 10.5 | 5.3, 5.2, 7.9 |
| File bytes per row, before rows were packed | 295.9 | 304.4 |
| Memory bytes per row | 34.2 | 43.2 |

"After" includes the subtree-by-subtree traversal and a 16 KiB read gap, which were not timed separately. The smaller gap
cut the bytes read on `skewed` from 3,479 to 2,349 KiB and raised the reads from 63 to 120; cold reads were not measured.

**Cost to the build:** 2.9% more shard bytes before packing, and about 4% of a packed shard. The projection took a quarter
to a third of the shard writer's profile samples, or about 0.4 s per 5M rows (extrapolated). No rebuild was timed with and
without it. The budget for full codes fell from 50% to 40% of the heap, to leave space for two versions' projected codes.

## Smaller changes in search

| Change | Effect |
|---|---|
| Leaves in storage order, except in the two seed subtrees | `uniform`: 17.2, 19.0, 19.4 ms to 19.9, 14.0, 13.3; 1,371 to 1,375 rows compared |
| A batch visits each subtree once | `uniform`: 6.0 ms per query against 18.2 singly; `manifold`: 1.5 against 5.2; in the same JVM |
| Box queries test the most selective axes first | not timed against the old filter; on `skewed` a box query is now the slowest type |
| The router descends the upper tree | not timed; a manifest of 50,000 subtrees was not tried |
| Seed subtrees are searched before the others are ranked | no gain (p50 16.2 and 15.8 ms) on the index described below |
| Transparent huge pages | no gain: `uniform` 12 and 15 ms without, 15 to 36 with |

**Small subtrees are slow.** The same 20M rows, built locally with 32 threads into 260 shards, took 15 to 19 ms instead of 3
for about as many filtered rows. The profile points to the regions of the subtrees: a search on one thread measures all
of them, without the router. I had assumed that ranking was the cost, and it was not.

With the JVM limited to one processor, no kernel was deoptimized after the warm-up, and compilation took 1.7 s during the
first 300 queries. One kernel had missed the compile threshold, so the warm-up is now longer. It also covers the JSON and
message codecs, but not HTTP, TLS or the transport. Its effect on a cluster was not measured.

## The cluster path, first design

One call per worker for a batch, binary messages, a fixed first replica and hedging delays that follow the median call
landed together, and were not timed separately.

Four workers on loopback, each pinned to one core, held 4M `skewed` rows under the standard load. In the middle window a
client sent, back to back, a radius query that matches about 38% of the rows. It was refused as too large in 0.5 to 3 s.

| Window | JVMs sized for 32 processors, 20 s: p50 | p90 | p99 | Sized for one, 30 s: p50 | p90 | p99 |
|---|---|---|---|---|---|---|
| Idle | 11 | 23 | 175 | 10 | 22 | 156 |
| Beside large queries | 13 | 74 | 141 | 15 | 151 | 779 |
| Idle again | 9 | 20 | 203 | 9 | 20 | 133 |

There were no errors, and the sampled answers equalled the scan. **Both goals are missed here.** The idle p99 is the
slowest burst, and is above 100 ms; related probes probably share one seed shard, so one worker searches for all 40 bounds.
In the second set-up, which resembles a real worker, large queries raised p99 fivefold although they run at the lowest
priority. The cause was not found. Candidates are collections caused by the large hit arrays, safepoints that wait for a
low-priority thread, and workers that keep searching after the receiving node has refused the answer.

## The cluster path, second design

With 200M rows on 40 one-core machines, p99 was 369 ms idle and 3,074 ms during a build. Bursts are 7% of the queries, so
the slowest bursts are the p99.

**Local set-up:** four workers with TLS, each pinned to one core with a 1.3 GB heap, 8M `skewed` rows, the standard load,
on a shared machine with one shared disk. A window holds 1 to 5 bursts, so their figures are noisy, and the table also gives
p99 of the ordinary probes. Each row is one run and includes the rows above it. The search code and the build's I/O changed
in the same hour, so the rows do not isolate single changes.

| p99 in ms: ordinary probes / all queries | Idle | Build | 10 s after the switch |
|---|---|---|---|
| Start | 68 / 308 | 378 / 766 | 531 / 496 |
| No thread hand-offs, batches in slices | 75 / 475 and 52 / 329 | | |
| Thread priorities, row preloading; also direct I/O in builds, hyperplane routing, a 20 ms pause goal | 52 / 242 | 146 / 292 | 621 / 613 |
| Readahead off (reverted) | 58 / 315 | 106 / 342 | 1,947 / 1,826 |
| Own shards prepared before the switch; default pause goal | 52 / 223 | 95 / 275 | 72 / 72 |

### Processor time per request

The receiving thread took about 6 ms per query, the transport about 0.5 ms per message and a search about 3 ms. The profile
of the first two is flat: Jetty, Netty, TLS, the kernel and this code have 10 to 30% each.

- **Removing the hand-offs gained nothing measurable when idle.** I had expected them to be the cost. The virtual thread
  carrier fell from 664 ms per 12 s, measured partly during calibration, to 46 ms, but the time moved to the HTTP thread. It stays because
  queries no longer wait for the single carrier, which builds also use. That effect was not timed alone.
- **The optimizing compiler took half of the process's time,** at the priority of the queries, minutes after the start. It
  now runs at nice 8, and bulk transfers at 5. A thread at nice 19 must also get the core to reach a safepoint, which had
  taken up to 122 ms.
- **The path was interpreted,** because a node receives about one query per second. Lower thresholds for the first compiler
  alone gave medians of 31, 30 and 31 ms against 44, 38 and 40, alternating, in new JVMs at 1.25 queries/s per node. They cost
  2.0 to 3.4 s more compiler time in the first 70 s. Their cost to a build was not measured.
- Remark pauses of 44 to 70 ms left the list of the longest pauses without class unloading. Young pauses of 40 to 75 ms remain.

### The switch

Once builds bypassed the page cache, a new version started with no cached row and, with memory short, without full codes.

- **Turning readahead off failed.** I expected 8 MB of readahead per cold read to hurt. Without it, p99 after the switch
  tripled. One burst with 4 row reads per query took a second, which points to the reads of codes, one per leaf.
- A builder now keeps the full codes of its own shards, and their rows if both versions fit. The other replicas load theirs
  after the switch. Local rebuilds took 46.2 and 44.0 s before and 44.5 s after. **Both versions' rows fitted here. At 5M rows
  per 4 GiB worker they do not,** and the rows load during the first seconds of the version.

### Large queries

`benchmarks/run large`, with a burst every 2 s, one run each:

| p99 of ordinary probes, ms | Idle | Unpaged | Paged | Idle again | Seconds per refusal | Seconds per page of 1M hits |
|---|---|---|---|---|---|---|
| Before | 54 | 157 | 434 | 57 | 1.9 | 7.9 |
| Quotas, thread priorities, final merge in the background, row preloading | 78 | 60 | 63 | 55 | 0.9 | 4.4 |

An unpaged query had run as a page, so every worker visited all its matching rows to find the smallest ids of an answer that
was then refused. With quotas the work is bounded, which made a cancel message unnecessary. Paged queries search as before,
so their gain comes from the other three changes, which were not timed separately. Before them, the compiler and the bulk
transfers ran at the queries' priority, and one safepoint waited 122 ms.

### Relays

| Calculated, for a query that concerns every worker | Direct | Relays |
|---|---|---|
| Calls of the busiest node, on 400 and 1,000 workers | 400 and 1,000 | 40 and 64 |
| Calls in total, on 1,000 workers | 1,000 | 1,032 |
| Connections of a receiving node, on 1,000 workers | 1,000 | about 100 |

At 0.5 ms per message, 400 direct calls would cost the receiving node hundreds of milliseconds (extrapolated). Seeds also use the
relays, because a direct call would usually need a new connection. On four workers, two alternating windows gave medians of 19
and 14 ms with relays against 16 and 14. The threshold of 64 workers is an estimate. With 2B rows on 400 machines and relays,
p99 was 101 ms for single kNN queries and 395 ms for bursts when idle, and 616 and 1,432 ms (all queries) during a build.

Rejected without a trial:

- **Covering the shards with few replicas** saves at most two thirds of the calls, but triples the rows that compete for a
  worker's page cache and the length of its searches.
- **Coalescing concurrent queries:** at one query per second and node there is rarely a second one, and the transport already
  joins queued frames.
- **One round without a bound** makes every worker find its own k neighbours.
- **Bounds shared between related probes** by the triangle inequality are at least the distance between the probes, which
  far exceeds that of a 100th neighbour.

### Bursts and faults

Spreading the seeds over the replicas gave burst medians of 122 and 82 ms against 66 and 122, so no gain, and the other
replicas have no cached rows. It remains as the plan `all_replicas`. Slices and the hedging budget were not timed alone.

With one of four workers killed, p99 over 30 s was 290 ms. With one paused, it was 56 to 288 ms for the clients of the other
nodes, and 2,054 ms for the paused node's own clients, which is their failover timeout. No query failed.

## Overload

On 40 one-core workers offered 700 queries/s, the cluster answered 395/s with a median of 4 s, and the sweep reported no
refusal. There were three reasons, and that run does not show how much each contributed:

- **The sweep could not report one.** Its clients retried a 503 for 60 s. `--no-query-retries` now turns that off.
- **The limit of 256 requests per node** is 10,240 on 40 nodes, or 17 s of work at 600 queries/s (calculated). The load
  generator stops at 10,000.
- **A worker measures only the wait for a search thread,** and only for one of a query's steps. Time in the kernel's run queue
  and in socket buffers does not count. Below, workers refused nothing at k = 100 although p99 was 4 to 5 s.

The receiving node sees all waiting, so it now limits its running requests to the number that it completed in the last
second, and at least 16. A fixed smaller limit was rejected without a trial: a node that is the only endpoint needs far more
than one of 40 does. The limit applies only after a backlog of 2 s, which exceeds a burst and a failover.

**Set-up:** three workers without TLS, each pinned to one core of the shared machine, with 6M `skewed` rows. A throwaway
open-loop generator replayed the standard load's queries singly and without retries, and was at most 23 ms late at p99. The
rule was switched off and on in the same JVMs, three times in turn. The figures cover the last 8 s of each 12 s window.
With k = 10,000 a node completes about 10 queries/s, as one of 40 workers does at saturation.

| Offered | Rule | Answers/s | Answers, p50 in s | Answers, p99 in s | Refusals, p99 in s |
|---|---|---|---|---|---|
| 700/s, k = 100 | off | 395, 392, 424 | 1.9, 1.6, 1.8 | 4.2, 5.1, 3.9 | 0.13, 0.09, 0.08 |
| | on | 368, 427, 445 | 0.9, 1.0, 0.9 | 2.5, 2.5, 2.0 | 0.09, 0.15, 0.07 |
| 80/s, k = 10,000 | off | 20, 27, 38 | 4.5, 4.4, 5.1 | 11.1, 10.6, 12.8 | 4.4, 3.7, 8.6 |
| | on | 27, 30, 33 | 1.9, 1.4, 1.4 | 4.1, 4.0, 3.0 | 0.07, 0.06 (0.17 for the 15% from workers), 0.05 |

That generator did not check answers. `benchmarks/run rebuild` did, once with three endpoints and once with one. The audit log
had no refusal in any window of its standard load, including the bursts during the build. It had ten during calibration,
whose 16 threads cannot reach the new limit. On 40 machines at `e9aa34e`, in one run without retries, an offered 700/s gave
361 answers/s and 42% refusals, and the slowest requests still took 6 to 8 s. There was no run without the rule on those machines.

**Retries still turn a lasting overload into latency.** With `benchmarks/run sweep --rates 700`, one run each, the cluster
answered 411/s with a median of 0.6 s without retries. With retries it answered 261/s with a median of 12 s, because thousands
of waiting clients each cost a refusal per attempt. At 550/s, before the clients paused after each refusal, the rates were 351/s
with the rule and 361/s without, and p99 was 16 and 12 s.

### A restart under load

The experiment also showed that restarting all workers under load could stop the answers. Interpreted Vector API code kept
eight search threads busy, which starved the compiler at nice 8 and the warm-up at nice 19. A worker that holds shards now runs
the search warm-up before it listens. That took 10 to 11 s, and `cluster start` took 21 to 23 s instead of 16 to 18.

| Load from the moment the nodes are ready | Warm-up in the background | Warm-up first |
|---|---|---|
| 100/s, answers/s in seconds 4 to 12 | 1; 6 with the admission rule | 112, with 104 refusals |
| 50/s, answers/s in seconds 3 to 9 | 1 with the admission rule | 47 |
| 50/s, p99 in seconds 10 to 30, alternating | 1,164 and 5,980 ms | 41 and 37 ms |

A new worker has no shards and starts as before, as do the scalar kernels.

## Untried

- **A tighter first bound.** At 2B rows a query takes 540 reads at the median and 4,587 at p99 for 100 hits, and contacts up
  to 306 workers, probably because the seed shard holds few of the neighbours. Candidates are several seed shards, a round on
  the nearest shards, and a predicted bound that is verified afterwards. Bursts would gain most.
- Labels stored with the shards, which would save their extra round.
- Hedged calls of a relay over warm connections; they now go directly to the other replica.

## The resulting rules

### How a query runs

1. The receiving node pins a version. A kNN query searches its nearest shard for a distance bound, and more shards while a filter leaves fewer than k hits.
   From 128 shards on, a batch of 64 or more queries lowers its bounds in about eight more.
2. The node descends the upper tree to find the shards that can still hold a hit, and calls each of their workers once.
3. A worker applies the filters below to the shard's index file, which is in its memory. Each filter is conservative, with
   margins rounded outward.
4. It computes the reference distance of the remaining candidates from their full rows, and replies
   with exact hits. Without a row file it leaves that to its caller.
5. For unindexed rows, the node sends the resulting bounds to one worker per range of ids, which has fetched and indexed them.

| Filter | Selects |
|---|---|
| Hyperplanes between sibling centres | shards and subtrees; for kNN and radius queries, also the children of large tree nodes |
| Hyperbox and id range | tree nodes |
| A box around the codes of the first 16 axes, and for few queries their 4 most significant bits | blocks of 64 rows |
| 6-bit codes, which give a lower and an upper bound per row | candidates |
| For a box, the cell file instead of the codes; only its most selective axes are read | candidates |

A kNN search measures its k most promising candidates first, and then those that their exact distances do not exclude. A box
query reads no row that its cells or codes prove to be inside.

A shard's builder writes its cell file. A worker that answers for a shard of a latest version without one writes it from the row
file, or else decodes a less selective one from the index. Until then, and in a local index of 0.2.0, boxes scan the codes, which is several times slower.

### Relays

On more than 64 workers, the workers form about as many groups as each group has members. The receiving node calls one
relay in each group that the query concerns. The relay calls the workers and merges their results. A node always uses the
same relays, so on 1,000 workers it needs about 100 connections for queries, and starts at most 32 calls per step.
A relay that fails or is slow is replaced by the next member of its group, and then by the receiving node itself.

A node pings its relays or workers every 20 s until an hour after its last query, which keeps the connections open.

### Large range queries

A range query is large once it has more than 16,384 hits on one worker or relay (down to 2,048 in a batch). The worker then stops.
The node reserves memory for the answer, and has those shards searched again over the bulk connection.

| Query | Method |
|---|---|
| Without `limit` | Each worker gets a quota of 1.25 times its share of 1,000,000 hits. One that fills it stops and sends only its count. The node refuses the query once the counts exceed 1,000,000, and otherwise at least doubles those workers' quotas. |
| With `limit` | Workers send pages of about twice their share. Queries of a batch share these calls while their limits add up to 1,000,000 at most. |

A large query without `limit` reserves 99 MiB while it runs, and 16 bytes per hit until its response is sent, from a
quarter of the heap. A worker refuses large searches at a backlog of 10 s.

### Answers with many labels

The labels of up to 10,240 distinct hits are fetched before the response starts, and so are more if they take at most
1/32 of the heap at 2 bytes per character. Otherwise the node fetches 2,048 at a time while it writes the response. The
query's timeout does not cover that: each piece has 30 s, and a failure breaks the connection.
