# Shard format and exact search

[docs/file-formats.md](../docs/file-formats.md) has the resulting layout.

## The problem

A one-core worker holds about 12 million rows of a version, which is 3 GB, and serves exact queries while a build evicts
its page cache. Every byte of a shard also crosses a 66 MB/s network twice for replication, so one byte per row costs a
worker that builds 5 million rows 0.15 s (calculated). The format must therefore be small and quick to write, and a query
must be decided almost entirely from memory.

## How it was measured

All figures are measured unless marked. The machine is a 32-vCPU AMD EPYC VM with AVX-512 on Temurin 25. **It was shared
and overloaded** (load average 20 to 300), and the same run varied by up to 2x. Read counts are exact. Times from separate
runs are rough. The comparisons of options alternated query by query inside one JVM, through temporary switches.

```sh
benchmarks/build
taskset -c 21 java -Xmx3g --add-modules=jdk.incubator.vector -cp 'benchmarks/target/lib/*' \
  org.gngtree.benchmarks.shard.ShardBenchmark --directory /tmp/skewed --count 12000000 --probe-count 100
```

`--distribution` and `--files` select the other inputs. "Real" is 80,000 KAZE fingerprint descriptors with probes from other
impressions. One generated probe in ten is drawn at twice the deviation. Each run below compared 25 answers with the full scan.

## Results

One core, resident codes, rows in the page cache, 64 dimensions. Means are of three passes; the rest is from the last.

| Input | Query | Mean ms | p99 ms | Reads | KiB read |
|---|---|---|---|---|---|
| `skewed`, 12M rows, 49 shards | k = 10 | 7.1, 7.2, 7.8 | 28 | 21 | 1,039 |
| | k = 100 | 8.2, 7.5, 6.2 | 25 | 51 | 3,128 |
| | k = 1,000 | 11.0, 8.2, 8.2 | 27 | 111 | 8,482 |
| | radius, 99 hits | 4.6, 5.3, 5.6 | 26 | 51 | 3,042 |
| | box, 700 hits | 5.3, 6.2, 5.8 | 37 | 117 | 6,969 |
| `manifold`, 2M | k = 10 | 18.2, 14.6, 17.2 | 36 | 36 | 949 |
| | k = 100 | 22.2, 20.1, 16.9 | 22 | 131 | 4,553 |
| `uniform`, 2M | k = 10 | 25.6, 23.0, 20.1 | 37 | 349 | 5,182 |
| Real, 80,000 | k = 10 | 0.9, 0.8, 1.2 | 5 | 26 | 1,448 |
| | k = 100 | 2.0, 2.4, 2.1 | 8 | 49 | 3,661 |

| `manifold`, 2M, k = 10, 20 probes | Mean ms | Shard write, million rows/s, passes 1 to 6 |
|---|---|---|
| AVX-512 | 16.0, 16.8, 16.5 | 2.1, 2.4, 3.2, 3.2, 4.8, 6.2 |
| AVX2 | 25.1, 23.1, 21.1 | 1.9, 2.3, 3.0, 2.7, 4.4, 4.8 |
| Scalar | 308, 191, 148 | 0.5, 0.8, 2.2, 2.1, 2.1, 1.3 |
| AVX-512, codes not resident (3,855 reads, 53 MiB) | 21.3, 20.9, 19.9 | |

Writing covers balls, codes, the row checksum and the CRCs of one subtree of 500,000 rows, into a null stream. The JIT
compiler shares the pinned core, which probably explains the slow first passes. At 5 million rows/s a worker's share takes
about 1 s (extrapolated). Opening 12M rows with resident codes took 0.37 s from the page cache.

**The target for `manifold`, 5x faster than a flat float scan or about 6 ms, is missed.** Boxes and balls prune little
there: a query scans 53 of the 61 MiB of codes. Merely touching each cache line of random 16 KiB pieces took 1.4 to 2.0 µs a
piece on this machine, which puts the floor at 5 to 7 ms. The scan took 0.4 µs a piece in cache and 2.3 to 2.6 µs from memory.
The gain must come from reading fewer bytes and from fewer cache misses on the nodes, not from arithmetic.

## Decisions

### Layout

- **Rows are checksummed in blocks of at most 1 KiB:** 1.3 bytes per row, against 4 for a CRC per row. One read may span
  many blocks, and only the blocks of candidates are verified. Chunks use the same sections, so a sparse sample is cheap.
- **The id is beside its row,** in as few bytes as the subtree needs. Resident ids would add a tenth to the memory, and a
  separate section would add a read. The cost is that a box query reads rows even where a whole leaf matches.
- **A leaf's last code block is short,** instead of padded. Padding would cost about 2 bytes per row (calculated).
- **The manifest holds regions at 8 bits per coordinate:** 244 bytes per subtree instead of 820. A grid on the shard's own
  box keeps its precision on offset data, which 16-bit floats would not.
- **Codes are stored.** They are 32 of the 39 bytes of overhead, or 4.8 s of replication per worker (calculated). They are a
  function of the rows and boxes, so a replica could recompute them instead. That was not built.

### The filter

Geometry and encoding run in float64 lanes, where no float32 input overflows or underflows, so there are no special cases
for extreme values. The table is scaled per leaf so that the limit is 254. Rounding 64 entries down loses about an eighth
of the limit (calculated), so survivors are rechecked in float32 before they are read.

Each row changes one thing. k = 100, 60 probes, mean thread CPU time of the last of three passes; the base had a 16 KiB gap and no early exit.

| Variant | `skewed` 8M: ms, reads, KiB | `manifold` 2M | Real | Kept |
|---|---|---|---|---|
| Base | 3.66, 77, 1,620 | 22.6, 219, 2,368 | 0.99, 71, 1,769 | |
| No float32 recheck | 3.65, 105, 2,411 | 22.6, 295, 3,430 | 0.96, 91, 2,699 | no |
| Leaves by lower bound instead of centre distance | 3.77, 85, 2,578 | 22.9, 229, 2,998 | 1.14, 72, 2,123 | no |
| Early exit checked every 4 axes | 3.54 | 21.0 | 0.96 | no |
| every 8 axes | 3.55 | 20.9 | 0.93 | no |
| every 16 axes | 3.41 | 20.8 | 0.95 | yes |

### Coalescing reads

Candidates of one leaf share a read if they are within a gap. k = 100 on `skewed` 8M. "Evicted" drops the shard files from
this VM's page cache before every query (20 probes, wall time); the host may still have cached them.

| Gap, KiB | Reads | KiB read | Cached, ms | Evicted, ms |
|---|---|---|---|---|
| 0 | 536 | 579 | 4.01, 4.03, 3.97 | 27.6, 23.3, 21.2 |
| 4 | 182 | 842 | 3.77, 3.68, 3.68 | 26.7, 22.1, 22.6 |
| 16 | 77 | 1,620 | 3.79, 3.70, 3.66 | 24.7, 19.0, 18.1 |
| **64** | 41 | 2,683 | 3.83, 3.70, 3.78 | 25.8, 18.1, 16.7 |
| 256 | 36 | 3,108 | 3.85, 3.79, 3.94 | 21.1, 18.4, 16.2 |

I had guessed 16 KiB. 64 KiB halves the reads for 2% more time on cached files. A cold query is still five times slower
than a cached one, and its reads are issued one at a time.

### Duplicates

A filter cannot exclude a row that ties with the k-th hit. Nodes therefore hold their id range, and near a tie the box
distance is recomputed in the reference order, where it needs no margin. That settles leaves of identical rows. But the tree
splits a cluster of duplicates by id, and a few other rows among them give most leaves a real box.

Reads and KiB for k = 100 beside 1M equal rows:

| Other rows | Id ranges only | Flag on rows that equal their predecessor | **Majority row in the node** |
|---|---|---|---|
| none | 1, 248 | 2, 249 | 1, 248 |
| 1 in 10,000 | 72, 17,915 | 136, 2,033 | 6, 1,493 |
| 1 in 1,000 | 270, 67,119 | 480, 4,512 | 3, 746 |
| 1 in 100 | 1,023, 253,707 | 1,903, 136,816 | 9, 2,228 |

The predecessor flag came first and failed: every other row starts a new run, and coalescing joins the runs' first rows
into one read of the leaf. The majority row is measured from memory and needs no second pass.

## What went wrong

- **The table took 780 ns per leaf,** longer than scanning the leaf in cache. Its method called a vector helper four times. With
  an inner loop instead it takes 190 ns. I suspect C2's inlining limits, but did not confirm it.
- **A test got a wrong answer from an open shard** that was overwritten by another valid shard with the same instance id and
  layout. Checksums were salted with the id and the position only. The salt now includes a hash of the content.
- **Seed 4 made the verifier reject a valid shard.** In one dimension, a manifest ball whose centre had moved much farther than
  its radius was one unit in the last place short of the verifier's margin. Answers were not affected. The radius is now
  rounded up twice, and the default seed tests that property. Afterwards 3,510 further random indexes passed.
- **The first duplicates test passed without the feature.** A second test builds the leaves by id range itself, and fails without it.
- **No clear gain** in a microbenchmark from memory: touching a leaf's codes before the scan, a constant stride, one table load
  per pair of axes, and 128-bit lookups on AVX2. Scanning two blocks per loop gained 0 to 25% there, and was not tried in search.

Setting any one of the five numeric guards to zero (cell margin, relative margin, underflow margin, estimate error, scale cap) fails
the property tests: 37, 32, 1, 26 and 38 of 59 cases.

## Known limits and untried ideas

- The 8-bit stage loses about half a unit per axis, so it weakens above about 128 dimensions, and the scalar recheck does the work (calculated).
- A kNN query reads its first leaf whole, and a leaf is filtered with one limit. A very large leaf size makes that slow.
- A page of a range query reads each matching leaf from its first candidate, including the ids before `after_id`.
- The router measures every subtree of the manifest for each query.
- Warm-up took 1.5 to 6.6 s on one contended core, and once 19 s.
- Untried: one scan shared by concurrent queries; axes in variance order or a rotated basis; the distance to the splitting
  hyperplane as a bound; a stored residual norm per row; parallel reads on a cold disk; flat arrays for the nodes.
