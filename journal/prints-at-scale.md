# Prints at billions of rows

## Problem

The targets at 2 billion rows on 400 one-core workers are 1 s for a print of 2,900 probes, and 10 s for 60 at once. On 36 workers with 180 million `manifold` rows, a
print took 3.0 to 3.5 s, and **60 at once all failed** after a minute: workers refused batches at a backlog of 4 s, and those went to replicas without row files.
The machines had AVX2 only, and the [batch scan](batch-scan.md) had been tuned with AVX-512.

## Method

One worker of the full-size index fits one machine. The upper tree is that of the [synthetic manifest](routing-at-scale.md#method): 32,768 subtrees in 3,981 shards. A throwaway program
drew 2 billion latent vectors, generated the 22% that lay near ten consecutive shards, and built those from their 5 million rows. For 40 probes it also recorded the shard of every
near neighbour, which gives the true bound after any set of seed shards. A print's probes took those bounds in turn, and were routed for real.

Times are measured thread CPU times on an Ice Lake core, with cached rows and without the network. **Equal runs differed by up to 2x,** so counts decided wherever possible.

| With AVX2, three alternating runs | Before | Now |
|---|---|---|
| Routing a probe, microseconds | 1,760, 2,320, 3,300 | 150, 290, 250; the second seed round is not included |
| The worker's time for a print, ms | 581, 743, 857 | 264, 312, 319 |
| Of that, seeds | 13, 20, 21 | 57, 71, 70 |
| Probes that reach the worker; rows that pass their block boxes, per probe | 747; 351,000 | 664; 91,000 |

By extrapolation, 60 prints then take 16 to 19 s on such cores, and one takes 0.3 s on the mean worker plus three rounds of calls. Row reads are no concern: a worker reads about 700 rows per print.

## What each change gains

| Change | Gain by itself |
|---|---|
| **The receiving node stops at nodes with 1/256 of the shards.** Workers repeated the last level anyway | 400 microseconds instead of 2,100, for 5% more workers per probe. One plane instead of several on the last level gave only 1,600 |
| **A worker's concurrent batches share one circular scan,** and clients send all 12 batches at once. A batch brings 66 probes, and read nearly all codes from memory for them | AVX-512: 190 ms instead of 350. AVX2, where the kernel dominates: 490 instead of 560 |
| **Planes in every search.** They had cost as much as they saved, so batches skipped them | AVX2: 140,000 rows instead of 377,000, and 290 to 330 ms instead of 490. Real rows in subtrees of 17,000: none |
| **A second seed round,** bounded, in the eight next nearest shards | 91,000 rows instead of 140,000, but its unshared searches take 2 ms each. About 15% remain, for one more round trip |
| **Large batches wait for memory in arrival order,** and their scan does not count as backlog | On two workers, 16 prints at once all finished, in 40 s of which each worker computed for 40 or more |

Spreading one batch over more receivers was the first plan. It became unnecessary: a batch is routed in 40 to 70 ms, and 12 endpoints take one each.

### Planes

The old bound took four greedy steps of Haugazeau's projection per child, each of which searched all siblings and updated a normal of 64 values. The new one fixes four siblings
per node, and runs one sweep of Hildreth's method on their distances, so a child costs the same in any dimension. Only a node that is entered gets a normal.

| Siblings, sweeps | 2, 1 | **4, 1** | 8, 1 | 6, 2 | 16, 3 | Haugazeau |
|---|--:|--:|--:|--:|--:|--:|
| Rows per probe, in thousands | 144 | 140 | 139 | 135 | 133 | 133 |
| Probes that reach the worker | 833 | 801 | 796 | 771 | 767 | 767 |

The squared length of the combined normal is expanded into estimates whose errors are below 2^-41 of the products of their lengths. With T the sum of the lengths of all terms, that and the
parent's own error total less than 2.1 * 2^-36 * T^2, and the margin is at least 4 * 2^-36 * T^2.

### Seeds

| Seed shards | 1 | 2 | 4 | 8 | 16 | 32 | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| Mean squared bound | 0.115 | 0.111 | 0.103 | 0.099 | 0.096 | 0.095 | 0.095 |
| Shards that it leaves | 461 | 433 | 382 | 358 | 343 | 334 | 330 |

Eight unbounded seeds in the first round would save the round trip, but on `skewed` they lie in other clusters, which a bound excludes. The threshold of 128 shards is an estimate.

## Small queries beside prints

On two one-core workers with AVX2, single queries took 10 ms at the median and 17 ms at p95 when idle, and 17 and 54 ms beside five prints. All batches of a core are now one job among the
expensive searches, instead of one each.

**Failure.** At first the large batches waited inside their memory pool. A latent of 40 probes uses the same pool, and may wait only 2 s, so it would have been refused behind them.
They now queue outside, and only the first waits in the pool. Beside 16 prints, latents took 0.5 to 2.1 s instead of 0.03. **Seven of 17 were still refused,** as far as
recorded by the receiving node, which got all 192 batches and admits latents under the same limit.

## Refusals

The queue above, and the end of failover for calls with 32 or more probes, weakened the promise that a worker refuses searches at a backlog of 4 s and that other replicas are tried first. Both are undone.
`BatchQueue` estimates the backlog of the shared scan from its recent rate. The wait of the oldest call alone lags: it admits any burst, and then lets it time out.

Measured once each on three pinned one-core workers with AVX2 and 3M `manifold` rows, where a print takes 2.2 s, and 60 at once therefore outlast the clients' retry timeout of 60 s:

| Change | Gain by itself |
|---|---|
| Refusals alone | **50 of 60 prints failed** after 60 to 76 s. All had advanced equally, and lost their answers with one refused batch |
| A refused batch's retry timeout restarts when another batch of its client is answered | None failed; the last ended after 102 s, with busy cores throughout |
| Large batches have their own limit on the receiving node, and leave a quarter of a worker's pool | None of 37 latents beside 60 prints was refused. They took 0.18 s at the median, 1.4 s at most and 0.07 s idle |
| The seeds are refused too, and a refused step cancels its other calls | Not timed. A refused batch would otherwise cost a fifth of its search, or all of it on the workers that accept it |
| Clients no longer skip an endpoint for a minute after `overloaded` | Not timed. Once all were skipped, every query went to one |
| A candidates request repeats its refused batches, unless all the first ones are refused | Not timed |

Permits from one node for all large batches would serve prints in order. They were not built: every print would depend on that node, and bursts would wait.

## Failures and wrong guesses

| Tried | Outcome |
|---|---|
| Planes between leaves too | 23% fewer rows, no gain in a batch, and single queries 1.15 to 1.25 times as slow |
| AVX2: multiplying shorts instead of lookups, in a microbenchmark | 25 to 39 ns per block against 33 to 63, before the cost of decoding a tile. Not built |
| AVX2: 128-bit lookups, or two halves of a block per table load | 40 to 73 and 36 to 57 ns |

**The floor on AVX2 is the lookup,** which is 43% of the worker's time. The JVM expands a 256-bit `selectFrom` into about six instructions, and the Vector API has no shuffle within lanes.
