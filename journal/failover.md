# The cost of a lost worker

Destroying 2 of 40 machines under the standard load took a `manifold` build from 97 s to 283 s, and the queries did not recover. The counts below
attribute that to the queries: the busiest survivor handled five times its usual messages, while the build's own recovery adds a stall of 5 to 10 s and
1 to 6% more shard tasks. At 0.3 ms per message and 50 queries a second, those messages take 34% of a core instead of 7% (extrapolated). The same
survivors also had to serve the lost workers' partitions, for which every builder waits.

After these changes and the other work up to `227a98c`, cutting off 2 of 40 machines during `shards` took the build from 69.7 s to 73.1 s, with no query error and
a p99 of 1.5 s against 1.1 (measured, one run).

## Queries

Simulated: 40 workers, 1M rows in about 330 shards, 380 kNN queries with k=100 and 40 boxes with 500 hits. Ranges are over five pairs of lost workers.
Each row adds to the one above. The two changes of the third row were not counted apart.

| `manifold`, per query | Row calls, kNN | Busiest worker's messages, kNN | Row calls, box | Busiest worker's messages, box | Substitutes |
|---|--:|--:|--:|--:|--:|
| No loss | 0 | 4.5 | 0 | 5.5 | |
| `89945c8` | 31-40 | 17-25 | 58-73 | 30-44 | 6-8 |
| Index copysets; covering set | 22-24 | 11-19 | 39-47 | 19-28 | 10-13 |
| Deferred rows | 4.1-5.1 | 4.9-5.2 | 16-17 | 8.3-9.3 | 10-13 |

On `skewed`, the busiest worker's messages per kNN query were 2.4, 6.4-7.3, 3.9-6.1 and 2.6-2.9.

- **Index copysets.** Index files shared the input's two copysets, and the peer that finished its copy first became the second replica. They now have four
  copysets of their own, and the peers take turns. If 20 of 400 workers fail at once, some shard is unavailable until its rebuild with a probability of
  5.7% instead of 2.9% (calculated). Random triples would make that 35%.
- **Covering set.** About 14 workers hold a replica of every chunk. A call takes further chunks until it has 64 rows.
- **Deferred rows.** A substitute knew only the seed's bound, and each one made its own calls. It now returns its candidates with their lower bounds.
  The caller excludes most of them by the hits of all workers, and measures the rest in one round.

Measured on loopback: 21 one-core workers on 7 cores, 4M `manifold` rows, 25 queries a second, one worker stopped with SIGSTOP. Two alternating runs each, on a
shared machine. No query failed, and the compared answers were exact. Without the loss, the mean worker took 11 to 16% and was still compiling.

| | Before | After |
|---|---|---|
| Mean worker, % of a core, 20 to 35 s after the loss | 17.4, 17.4 | 14.8, 13.8 |
| Busiest worker | 30.5, 36.0 | 22.2, 22.7 |
| p99 in that window, ms | 181, 264 | 258, 147 |
| p99 in the first 15 s, ms | 545, 325 | 672, 457 |

That cluster was far from saturation, and its latencies show no gain.

### Failures

- **Deferral lost an answer.** With a chunk destroyed, a query that had gone to a second replica failed, although the builder had the rows. Previously
  that replica's error had moved the call on. The scripted tests passed; simulation seed 359 found it. The caller now keeps incomplete parts, and searches their
  shards again without deferral if a row is unavailable.
- **The busiest substitute can still get half a worker's shards.** With random permutations it got five in two of five pairs. Rotating the strata
  gives each worker 7 or 8 distinct second replicas, yet three of five pairs still put four or five shards on one survivor. The likely cause is a
  shared copyset, whose third member then gets two shards of each; a fifth of all pairs share one. Eight copysets would halve that load and double the 5.7%; [workers with many shards now use them](shared-copysets.md).
- **Charging every refusal to the budget failed queries** while a single worker was slow and the others idle: 9 of 1,200 on six simulated workers.
  Refusals by the first two nodes of a scatter now count as failover, whatever its width.
- **The budget for refused calls also applied to pulls,** whose "budget" was the condition that no source is sorting. By the code, a pull from 16 or more
  workers then failed when a slow source refused it. `Scatter` now has separate settings.

## The build

Simulated as above, with both workers lost halfway through `shards`: 326 shards took 330 to 344 tasks, the shuffle 1 to 4.5% more bytes, and its busiest source
11 to 17% more. The build took 5 to 10 s longer, although the simulation's work takes almost no time.

Measured on loopback, with 7 one-core workers, 3M rows and a busy loop on each core: `shards` took 1.7 to 2.7 s without a fault, and 7.3 to 7.7 s with a stopped worker.
The transport's liveness timeout of 5 s is thus nearly all of the stall at that size. At 5M rows per worker, each of four peers must then assign and sort 1.25M rows,
which takes 3 to 6 s (extrapolated from a trace of 40 machines).

| Option | Verdict |
|---|---|
| Sort a lost worker's partitions on a thread of normal priority | Built and dropped: 7.6, 7.8 and 8.3 s. The substitute's own tasks have ended by the timeout. Not tried at full size |
| Fail over after 2 s | Not built. It saves at most 3 s, and each false alarm in an overload makes four workers sort |
| Rebuild the lost worker's finished shards, for their row files | Not built. It adds up to 5% of the shards, and 7 or 8 shards without row files now cost queries little |
| Refill row files before the repair delay | Not built. That is 10M random reads, against about 6M for five minutes of the standard load (calculated) |
| Take the seed's bound from the codes | Not built. The seed is deferred like any search, and a looser bound would cost all workers more reads |

One stop just before the commit made that phase take 10.2 s. Presumably the manifest's replication and the loading of the version each waited for a timeout. That is not fixed.

With five of six workers isolated, `OutageIT` once got no `waiting_reason` for 180 s. A dispatch now fails, and the build reports why, as soon as every available worker has failed a task.
