# Data movement

## Problem

Regrouping rows at every level would move the whole input four or five times. On the test machines the network runs
through tunnels on the worker's only core: a plain all-to-all among 8 of them reached 108-131 MB/s per node and used 78 to
98% of that core. Bytes are therefore CPU time, about 9 s per GB.

Rows stay in place while the upper tree grows, and move once. The remaining choices are how they move, and how a shard
reaches its replicas.

## Options

All were built, and gave the same digest. Only the first remains; see "Removed plans" below. Measured on 40 one-core
machines with 40M `skewed` rows (10.24 GB) and no query load, three alternating runs:

| Plan | Whole build, s | `partition` + `shards`, s | Shuffle, GB | Replication, GB |
|---|---|---|---|---|
| **Pull, direct; copy the shard** | 19.2, 18.4, 18.7 | 15.2, 15.3, 15.4 | 10.5 | 17.5 |
| Push | 24.8, 24.3, 23.7 | 21.3, 21.1, 20.7 | 12.2-13.6 | 18.6-19.3 |
| Pull through relays (two hops) | 22.3, 21.4, 20.5 | 18.3, 18.4, 17.6 | 18.1-18.3 | 17.5 |
| Every replica pulls and builds | 25.2, 24.1, 23.1 | 22.1, 20.8, 19.6 | 31.4-32.2 | 0.08 |

- **Pull** sorts each partition into a scratch file, and a builder asks for one shard when it has memory for it. A retry,
  a duplicate and a stolen task are all just another pull.
- **Push** fixes the builders in advance. Its shuffle cannot overlap with construction, and a shard that is duplicated or
  reassigned has to be pulled as well, which is the likely source of its extra bytes.
- **Two hops** cut a worker's connections from 39 to 11 and cost 1.7 times the shuffle bytes. It is meant for 1,000
  workers; see below.
- **Building on each replica** was expected to save the bytes of codes and tree nodes. Once shards stored packed rows, a
  finished shard became smaller than its raw rows (218 against 268 bytes per row), and this plan lost its only advantage.

## What each change gained

200M rows on 40 workers; single runs.

| Change | Effect |
|---|---|
| Packed rows in shards ([construction-speed.md](construction-speed.md)) | Replication fell from 119.4 to 87.3 GB, although projected codes added 8 bytes per row |
| At most about 12 MB in flight per pull | No effect on time was isolated; it bounds memory ([worker-memory.md](worker-memory.md)) |
| Manifest pieces forwarded as they arrive; connections opened during the first phase | Meant for hundreds of workers; no effect was measurable on 40 |
| A 192 KiB send buffer per bulk connection | **Reverted.** Queries take 250 ms at the median during a build, and I guessed that they wait behind bulk data in the network. The median fell only from 247 to 224 ms, while the loaded build went from 115.4 to 129.7 s. The straggler threshold of [skew.md](skew.md) changed in the same run |

## Two hops on 998 workers

200M rows without queries, alternating:

| Plan | Whole build, s | `scan` | `train` | `shards` | Shuffle, GB |
|---|---|---|---|---|---|
| Two hops | 26.5, 23.7 | 2.3, 1.9 | 7.7, 6.0 | 12.9, 12.2 | 88.8 |
| Direct | 36.1, 26.9 | 8.4, 3.7 | 9.5, 7.9 | 13.4, 11.8 | 46.1 |

**Two hops won both pairs, but not in the shuffle,** which took equally long. The direct plan contacts all peers during `scan`,
and these machines delay the first packet to a peer that was idle for 30 s; it also makes 1,000 calls per sample. Direct
stays the default: it wins on 40 workers, is expected to win at 2B rows, where bytes dominate, and meets the 45 s here. Choosing
two hops automatically where a worker's segments are tiny would gain 3 to 10 s on this network, from two pairs of runs.

## Removed plans

Commit `cbbf2f0f` is the last that has the push shuffle, the shuffle in two hops and building on each replica.

- **Push** and **building on each replica** lost every run above. Both also defeat [placement](subtree-placement.md): push needs the
  builders before the rows are counted, and two of three replicas hold none of the rows.
- **Two hops** won on 998 workers only in `scan` and `train`, and tied in the shuffle with 1.9 times the bytes. A rebuild now keeps most
  rows on their worker and calls only the workers that have the others, so a relay would add the bytes that the rebuild saves. That was
  not measured again on 1,000 machines.

Catalogs that name these plans still decode, because `ExecutionPlan` ignores both fields.

## Sorted runs and packed rows

| Change | Effect |
|---|---|
| Four partitions share a scratch file, ordered by shard | At 2B rows a worker serves 40,000 reads of 28 KB instead of 160,000 of 8 KB (calculated). Not timed alone |
| 28-bit packing of the shuffle's values, and short ids and labels | 52.3 GB fell to 44.8 at 200M rows. Sorting went from 2.9 to 3.7 s per worker, and the bytes save about 2 s (calculated) |
| [Direct I/O](direct-io.md) | The largest gain: 115 to 98 s |

At 2B rows on 400 workers, 457 GB of shuffle and 893 GB of replicas crossed the network for 512 GB of input and four
levels. In the `shards` phase the tunnels, TLS, the disk threads and the hypervisor took about 25 s of every 40, and construction 3.

## Untried

- Overlapping the upper levels' barriers, at which workers are idle more than half of the time.
- Reading the input through the page cache where a worker's memory can hold it, as for several workers on one large machine.
