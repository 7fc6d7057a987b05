# Filters

## Problem

Restricting a print to one finger meant fetching more hits and discarding most. That took six times as long, and left 1,242 of 2,897
answers incomplete at k = 100. The targets were an exact answer in at most 1.2 times the unfiltered time at any selectivity and 0.7 times at
10%, and a build with four attributes in 1.15 times that without. [Row masks](row-masks.md) and [index format 2](index-format-2.md) are the foundation.

## Semantics

| Decision | Alternative, and why not |
|---|---|
| A value must have its column's JSON type | Uploads accept `"7"` for an integer. A filter also selects rows to delete, so a mistaken type should fail |
| A repeated key is an error | Jackson keeps the last, so `{"a": {"gt": 1}, "a": {"lt": 3}}` would have matched, and deleted, more than was meant |
| Names are checked within the catalog lookup, types after it | At first a lagging node replied 400 for a column that an acknowledged import had added. Checking everything in the lookup would turn each typing error into a 503 while there is no leader |
| A version in index format 1 is refused, except by scans | Column files are in id order, so every worker would have to evaluate the filter on the whole dataset |
| A build waits for an unreadable column file | Indexing nulls would give wrong answers. The price is that lost labels now stop builds, as lost rows do, until their file is removed |

## Searching

A worker evaluates the filter once per shard, and caches the mask, intersected with the deletions, by the filter's digest. Packed numbers
are tested through a table of their possible values, and a dictionary once per entry. The per-segment ranges that the format planned
for skipping were unnecessary: a segment whose table has no match reads no row.

A mask alone makes a search slower, because the nearest match is farther away and a random mask leaves a match in nearly every block.
After 24 probes, a segment therefore copies its matching codes into blocks of their own. They keep their order, so the planes still select ranges.

2.47M real rows, k = 1, batches of 256, one thread; CPU microseconds per probe including the gathering, best of four, under a load of up to 300.
Without a mask it took 706, and with a mask of all rows 855, which is mostly noise: the cluster below shows 1.06 times.

| Random mask | Mask only | Rows scanned | Gathered | Rows scanned |
|--:|--:|--:|--:|--:|
| 70% | 945 | 1,092,286 | 842 | 797,944 |
| 50% | 885 | 1,123,839 | 798 | 595,765 |
| 10% | 1,012 | 1,252,356 | 653 | 148,198 |
| 1% | 804 | 669,708 | 597 | 22,778 |

The guess that an eighth of the rows would take an eighth of the time was wrong. At 10%, descending the upper tree took 41% and the codes 22%.
Batches have since stopped combining planes for small subtrees. The thresholds of 24 probes and 75% density are estimates, and were not tuned.

Gathering per batch would cost, by calculation, a third of a batch at 10%, and a print is twelve batches. The copies therefore stay with the mask. They
take 52 bytes per matching row, too much to leave outside the memory pools as the masks first were, so both use the pool `filter_cache`.

A print of 2,900 vectors as one candidates request: 1.2M rows, 1M persons, two workers and a coordinator on eight shared cores. Cells are
the nodes' CPU time against no filter, as medians of four or five rounds after a warm-up, each with other probes and operands. A site is the nearest of 100 rows.

| Filter | Real rows: 1.61 s unfiltered | `skewed`: 0.86 s |
|---|--:|--:|
| All but one person | 1.06 | 1.12 |
| 90%, by date | 1.14 | 1.15 |
| 70% | 0.93 | 1.12 |
| 50% | 0.88 | 1.07 |
| 30% | 0.76 | 0.92 |
| 10%, by finger | 0.59 | **0.78** |
| 1% | 0.49 | 0.80 |
| 0.1% | 0.43 | 0.88 |
| One person | 0.27 | 0.68 |
| 50 sites | 0.91 | **1.80** |
| 10 sites | 0.61 | **1.80** |
| 1 site | 0.55 | **1.42** |

Bold figures miss the target. On `skewed`, a filter that matches almost nothing still takes 0.68, so little is left for a scan to save. Its clusters are
well separated, so a filter by site removes a probe's own cluster; probably many others are then about equally far, and none can be pruned.
Untried: one gathered segment per shard, which would skip the descent for sparse masks.

### The floor on `skewed`

With [planes in batches](prints-at-scale.md), on two one-core workers, the unfiltered print takes 0.74 to 0.79 s and the ratios are worse. Cells are medians of five rounds. The second row also stops at a child's first plane if that excludes it.

| | 90% | 70% | 50% | 10% | 1% | 0.1% | One person | 50 sites | 10 sites | 1 site |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Planes first | 1.08 | 1.20 | 1.11 | **0.95** | 0.95 | 1.12 | 1.08 | **1.73** | **2.81** | **2.30** |
| Subtrees without a match skipped first | 1.14 | 1.11 | 1.18 | **0.82** | 0.87 | 1.11 | 0.70 | **1.56** | **2.28** | **1.76** |

At 10%, the search threads are 55% of a worker's time and the lookups 2%; the rest is planes, tables, messages and votes, which no mask shortens. Even one person takes 0.70.

With 10 sites, the mean squared distance of the nearest match is 12.3 instead of 0.34, so this is another query: it searches 4.7 shards instead of 1.9, and reads 42 rows instead of 9. Byte tables lose
about 7% of the squared radius to rounding, which is much of a distant cluster's depth, so decoding becomes a fifth of the time. Untried: tables of the excess over a block's smallest gap.

Two later runs on Zen 5 cores, before and after a tile kept its decoded blocks, had 0.51 s unfiltered. At 10% they gave **0.82** and **0.84**, and with 50, 10 and 1 sites **1.43, 1.90, 1.69** and **1.69, 2.18, 1.67**. The other
filters gave 0.59 to 1.06 and 0.65 to 1.24; the machine was busier in the second. Without the cluster, 10% takes 0.6 of the unfiltered search, and 10 sites 2.7.

| Tried for 10 sites | Time against before, alternating in one JVM |
|---|---|
| A tile keeps its decoded blocks | 0.95 |
| Also a pass over the nearest subtrees first, to tighten the seed's bound | 0.97, and 1.08 at 10%; dropped |
| Tables of the excess | Not built: the outer cells are unbounded, so the smallest gap of a distant probe is 0 |

**The bottleneck is that the nearest match is six times as far away,** so several whole clusters must be scanned. Decoding is 30% of that and the tables 9%; without both, the ratio would still be about 1.3.

## Building

A column file can have other replicas than its chunk, so a build fetches payloads by id, and attaches them only for the shuffle. Training passes copy none.
A subtree lists only the columns in which it has a value, which keeps a rebuilt index identical after the dataset has gained a column.

CPU nanoseconds per row for four attributes, in a loop over 128,000 rows, best of 25. The frames take 15.2 bytes per row, of which the person has 12.1.

| Step | First version | Handles and bytes fetched in loops of their own |
|---|--:|--:|
| Read the column file, sum, encode and attach | 79 | 69 |
| Extra in packing the shuffle | 165 | 50 |
| Extra in unpacking it | 24 | 18 |
| Decode, sum and write frames | 145 | 94 to 112 |

| Rebuild of 600,000 real rows with a new seed, on the same nodes | Nodes' CPU seconds, last three rounds | Median against none |
|---|---|--:|
| No columns | 2.06, 1.97, 2.23 | |
| Labels of 12 bytes | 2.62, 2.35, 2.27 | 1.14 |
| Four attributes | 2.52, 2.60, 2.40 | **1.22** |

A rebuild restores payloads from the previous frames, which was 15% of its profile, and writes frames, 7%. Decoding only the selected rows, and copying
short values as three words, gained nothing measurable: the ratios were 1.11 and 1.23 before. Each value is still converted four times,
so the next step is to carry columns through the shuffle instead of rows of bytes.

On an idle 32-core machine, `c2bc9f69` and `d99d97ae` each built 4M `manifold` rows on three new clusters of eight workers, with five alternating rounds per cluster.
Four attributes took 1.07 to 1.20 times the nodes' CPU time in the last two rounds, and 1.17 in the median. Disk stalls made wall times vary from 2.1 to 7.0 s. The best of
each cluster's last three rounds gives ratios of 1.00, 1.01, 1.06, 1.08, 1.14 and 1.18. Earlier rounds favour the attributes, because the plain rows go first and warm up the JVMs.

## Uploading

Four attributes halve the [upload rate](attribute-storage.md#cost). In a worker's profile, converting values took 20%, over half of that in `LocalDate.parse`; parsing
JSON took 10%, and the bytewise hash for the file's name 5%. With a direct date parser, 600,000 rows take the nodes 2.0 to 2.1 CPU seconds against 1.0 without
attributes; it was 2.7 to 3.3 against 1.3 to 1.5. The rest is spread over the second request, replication and catalog command of each chunk.
An import that states no row count got so many small chunks that it took about four times as long.
