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

## The cluster path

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

## Untried

- Counting the hits of an unpaged large query before collecting them, and a cancel message to the workers.
- Spreading a batch's seed searches over the replicas; several seed shards; sharing the bound between workers.
- Batching concurrent single queries, a fan-out tree, and opening the connections to all workers in advance.
- Bounds from the splitting hyperplanes, and an upper bound from the codes that would spare reading the first leaf whole.
