# Placing subtrees where their rows are

**Problem.** Shards were runs of subtrees, dealt to the workers by size, so a build sent nearly every row across the network. The previous version's row
files already hold the rows, clustered, and with stable training most subtrees get almost the same rows again.

## Rule

1. A subtree goes to the worker that has most of its rows in row files, if that is at least a tenth of them.
2. The others, and all of a first build, fill the spare capacity in depth-first order, as one region per worker.
3. A worker above 1.03 times its share gives away the subtree that loses the fewest local rows per row of excess that it removes.

A hard limit in step 1 was my first plan. One subtree can be an eighth of a share, so a worker at 1.04 would evict one, put another worker at 1.10, and get it back in
the next night. A move must therefore reduce the total excess by a tenth of the rows that it moves, and an unchanged input moves nothing.

[A later entry](speed-placement.md) replaces the following rules of speed and stealing.

**Speed.** A worker's share is the fourth root of the rate at which it read in this build's pass, times the rows that it holds to the power of 3/4, both
relative to the median, between 0.5 and 1.2. That is a moving average of its speed, which needs no stored state.

My first rule ignored the held rows, and speeds within a factor of 1.5. The traces of 36 one-core machines with 180M rows showed two errors (measured, one night):

- The time until a worker's sixth shard ranged from 12 to 33 s, but correlated with its speed in the same night's pass by only 0.44. One pass is a poor estimate.
- Stealing in the first build had left the faster workers more shards, with a deviation of 11%. The night returned those rows, so the slower
  workers also had the most to receive. A received row costs such a machine about twice a local one, and sending it saves the source only a third (calculated).

The speed in a first build correlated with that in another first build by 0.41, and with that in the night by 0.44, so a part of it lasts. The exponent was not tuned.

**Stealing.** A stolen shard crosses the network, and its subtrees return in the next night. At first, a worker stole whenever it could start a shard at once. Nights at
16M `manifold` rows then moved 6 to 16% of the rows, where the trees differ by 2 to 4%; see the [measurements](bucketed-shuffle.md#measurements). Three rules followed, whose gain is not measured:
the last shard of a queue is not stolen, a lagging worker keeps its extra task, and no shard is duplicated while most workers are late, as during a stall of shared storage.

## Contiguous or scattered regions

Measured with `benchmarks/compare-placement DISTRIBUTION 2400000 12 200`: twelve one-core workers, 2,000 queries with Zipf frequencies in each of three alternating runs. Over 1,000
answers per run equalled a scan. The machine was overloaded by other work, so latencies say nothing, and CPU time still fell from run to run as the JIT compiler warmed up.

| Rows | Plan | CPU seconds of all workers | Of the busiest | Busiest / mean | Moved in a night |
|---|---|---|---|---|--:|
| `skewed` | Contiguous | 25.7, 23.2, 17.5 | 2.53, 2.35, 1.85 | 1.18-1.27 | 15% |
| | Scattered | 26.4, 27.2, 20.8 | 2.57, 2.64, 2.07 | 1.16-1.19 | 23% |
| `manifold` | Contiguous | 45.5, 37.4, 31.3 | 4.22, 3.60, 3.00 | 1.11-1.16 | 18% |
| | Scattered | 43.5, 35.0, 33.0 | 3.99, 3.15, 2.96 | 1.08-1.10 | 17% |

Scattering evens the load slightly, but on `skewed` it adds so many calls that even the busiest worker does more. On `manifold` the two are within the noise. The moved rows include
stolen shards. **Contiguous is the default.** Twelve workers cannot show the other end: a simulation of 400 gave the busiest worker 8.7 times the mean search work instead of 3.4, with
90% of the rows staying instead of 74%. `scattered` remains for that case.

## The layout must be durable

An index file is named by its build and shard number, and is rebuilt bit for bit when it is lost. The shards no longer follow from the tree.

| Where | Verdict |
|---|---|
| In the checkpoint file | It may be lost, and a new leader would then write other contents under the same names |
| Only in the manifest | A lost manifest is recomputed, which needs the layout |
| **In the catalog, and in manifest 2** | Chosen. Run lengths take about 3 bytes per shard in a first build, and at most 3 per subtree. It is removed with its version |

**Two failures.** The query router assumed that an upper node's shards are a range of numbers. The simulation caught it with 793 hits instead of 800, as soon as step 3 moved one subtree. And a
build that was cancelled just before its commit had lost its layout, and took the plan of an earlier release for its own.
