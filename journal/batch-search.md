# Searching an index file without its rows

## Problem

Release 0.1.0 read a row whenever its 4-bit codes could not exclude it: about 420 rows for 10 neighbours among 2.47M real
descriptors, with a predicted limit and a second search if that was too low. An index file has no rows, and a row can
cost a network round trip, so a search must finish with bounds alone and then ask for few rows in few rounds.
[codes.md](codes.md) has the bounds.

## Design

- `BatchSearch` does no I/O. It returns row requests and is resumed with their distances.
- A second hit heap takes each row at its upper bound. For kNN its last entry is the limit; for a page of a range query, the
  largest id that can still enter. The predictor and the repeated search are gone.
- kNN scans the leaf that the vector descends to, then the nearest subtrees up to 16,384 rows, then the rest. Each pass is grouped
  by subtree over the whole batch.
- The first round measures the k rows with the smallest sum of bounds, the second what their distances leave: 25 rows in all at
  k = 10, and 245 at k = 100, against 420 and 2,060 in the release.
- A task holds 1,024 to 32,768 candidates, and kNN 8 more per hit. A scan cannot stop inside a segment, so further candidates become bits
  in a set, and the task resumes at the next segment once they are measured.
- Rows count as compared before they are requested, so a range query that is too large is cancelled without that round's I/O.

## Measurements

Milliseconds of thread processor time per query, one pinned core of the 32-core AMD EPYC machine, three alternating rounds of new
processes. **Other work kept the load average between 30 and 230, and rounds differ by up to 2.7x.** The benchmark's clock was
replaced by processor time for that reason, and the release's benchmark got the same probes and batch size. Rows came from row files in the
page cache. Each run compared five answers per workload with a full scan, and every batched answer with the single one.

10 nearest of 2,473,919 real descriptors, 256 evenly spaced probes:

| Vectors | Program | Single | One batch |
|---|---|---|---|
| 512 bits, `bdda559` | index files | 5.5, 5.3, 7.5 | 1.50, 1.29, 1.35 |
| | 0.1.0 | 10.7, 7.9, 8.9 | 4.5, 3.4, 4.2 |
| | Faiss 1.10 | 41, 69, 55 | 4.2, 4.2, 4.1 |
| 512 bits, `daed5bd` | index files | 6.8, 8.1, 6.1 | 1.21, 1.75, 1.22 |
| | 0.1.0 | 8.6, 9.3, 7.9 | 4.7, 3.9, 4.2 |
| | Faiss 1.10 | 74, 58, 41 | 6.2, 4.6, 3.8 |
| The same, OpenBLAS limited to AVX2 | index files | 3.5, 4.2, 6.0 | 1.19, 1.17, 1.51 |
| | 0.1.0 | 8.7, 8.3, 8.3 | 3.9, 3.3, 4.1 |
| | Faiss 1.10 | 31, 43, 61 | 5.1, 6.2, 8.2 |
| `-XX:UseAVX=2`, `daed5bd` | index files | 8.6, 9.7, 10.2 | 2.3, 3.2, 2.8 |
| | 0.1.0 | 12.0, 13.4, 13.4 | 6.8, 6.3, 6.0 |
| `-XX:MaxVectorSize=16`, `daed5bd` | index files | 9.8, 9.0, 11.1 | 2.5, 3.6, 3.7 |
| | 0.1.0 | 11.9, 19.6, 11.6 | 9.6, 14.9, 5.6 |

**Q2 is missed:** batches are 2.8x to 3.3x as fast as Faiss against a target of 8x, and single queries 7.3x to 13x against 10x. The target
names Faiss 1.15; only conda-forge's generic build of 1.10 was available. In an early profile of a batch, 79% of the time was in the code scan,
7% in the router and 2% in reading rows.

Other queries at 512 bits. A radius has 100 hits and a box about 400; a batch holds all probes.

| Input | Query | Single | 0.1.0 | Batch | 0.1.0 |
|---|---|---|---|---|---|
| Real, 32 probes, `daed5bd` | Radius | 4.8, 7.6, 6.5 | 8.6, 13.6, 13.8 | 1.4, 2.2, 1.8 | 4.9, 6.9, 6.7 |
| | **Box** | 46, 71, 66 | 10, 17, 12 | 41, 54, 42 | 5.6, 9.8, 6.2 |
| `skewed`, 2M, 64 probes, `daed5bd` | k = 100 | 0.79, 1.24, 1.62 | 1.05, 1.27, 1.28 | 0.89, 1.30, 1.07 | 0.89, 1.28, 1.01 |
| | Radius | 0.51, 0.84, 0.84 | 0.78, 1.25, 0.92 | 0.35, 0.54, 0.62 | 0.66, 0.91, 0.64 |
| | **Box** | 3.9, 7.5, 4.9 | 1.9, 1.6, 1.4 | 2.9, 4.7, 3.4 | 1.1, 1.3, 1.3 |
| `manifold`, 2M, 32 probes, `bdda559` | k = 100 | **5.0, 5.7, 6.7** | 4.4, 4.5, 6.2 | 2.1, 2.5, 2.1 | 3.1, 3.3, 4.6 |
| | **Box** | 50, 52, 52 | 14, 11, 18 | 34, 36, 35 | 6.1, 5.8, 9.1 |

**Box queries became 2x to 7x slower.** The ball around a cube in 64 dimensions excludes few rows, so rotated codes must be
decoded, at about 25 ns per row. Skipping the blocks of leaves whose hyperbox misses the query took `skewed` from 7.8 to 5.3 ms and
`manifold` from 73 to 69, in single runs. Keeping the input axes where a rotation gains little (`bdda559`) helped none of these three inputs: one
further round gave 57 ms against 17 on real rows, and 7.2 against 1.6 on `skewed`. Choosing the basis by the variance within
leaves, instead of over the shard, is untried.

Writing an index of 240,000 real rows takes 578, 606 and 594 ns per row in a warm JVM. **The release wrote a whole shard in 424, 408
and 459.** Codes take 58% of that, gathering the rows 18%, the row checksum 5% and the ball 2%. The file has 55 bytes per row.

## Near-duplicates

A leaf whose rows are within 127 float32 values of one row is stored exactly, with up to a fifth of outliers as float32. The test
input is 1M real rows, 18% of them within 3 ULP of one vector; k = 100, single queries.

| Version | Probe among them | Probe 1% away |
|---|---|---|
| 0.1.0 | 2.6, 1.9, 3.0 | 39, 51, 55; 126,000 rows compared |
| Bit-packed offsets, float64 table sums for every row (one run) | 12.8 | |
| 4-bit columns, filtered by byte tables first | 5.8, 4.8, 4.2 | 5.0, 3.4, 3.7; no row requested |

- The first version assumed that anything beats reading the rows. The release's 16 cells per leaf axis already separated them for a probe
  among them; it failed only for a probe outside, where the distance common to all rows used up the tables' range.
- The tables therefore hold each term's excess over its axis' smallest. A probe among the rows is still slower than in the release.
- Starting the kernel's accumulator from a constant species, instead of a reinterpreted byte vector, took a radius query from 3.5 to 2.4 ms.
- A near-duplicate in a leaf of mostly ordinary rows stays coded and is measured: one of 10,800 in a test.
