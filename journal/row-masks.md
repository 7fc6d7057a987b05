# Searching only the rows of a mask

## Problem

Filters and deletions must give the answer of a full scan of the remaining rows. Fetching more hits and discarding some cannot
do that: if the 1,000 matching rows are the farthest from the probe, no k short of the row count finds them.

Discarding rows just before they are measured is wrong too. `CandidateSet` offers every row at its *upper* bound to a second
collector, which limits the search before any row is read. Twenty excluded rows near the probe would prune every true hit.

## Decision

`ScopedQuery` maps a shard to a `RowMask`, with one bit per row in index order. A shard without an entry is searched whole.

| Step | Use of the mask | Needed for |
|---|---|---|
| Exact leaves | Tests each row before `addExactRow` | Correctness |
| Cells | Tests each row that the box filter yields | Correctness |
| Codes | Clears bits of a block's survivors before they are decoded | Correctness |
| Subtrees, spans, nodes, blocks of 64 codes | Skipped if they have no matching row | Speed |
| Seed of a kNN query | Descends only into nodes with 2k matching rows | Speed |

Removing one of the first three tests fails 9, 14 and 20 of the 24 cases of `MaskedSearchTest`.

| Rejected | Reason |
|---|---|
| A predicate on ids | Decodes an id per row, and cannot exclude a node |
| `BitSet` | `nextSetBit` has no end, so testing one node of a sparse mask scans the rest of the shard |
| Testing in `offerRow` | The row is decoded by then, and a selective mask widens the limit, so most decoded rows would be excluded ones |

## Measurements

1M `manifold` rows, k = 10, batches of 256 probes, rows in memory, one thread. Cells are CPU microseconds per probe: the
fastest batch of each of three alternating runs. The machine had a load of over 200 on 32 cores, and medians were up to 35% higher.

| Mask | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| None, release 0.4.0 | 430 | 395 | 407 |
| None | 409 | 444 | 418 |
| 98% of the rows, at random | 489 | 479 | 473 |
| 50% | 516 | 537 | 481 |
| 10% | 541 | 571 | 591 |
| 1% | 559 | 570 | 547 |
| 0.1% | 435 | 421 | 401 |
| 0.001% | 64 | 78 | 54 |
| 10% of the leaves | 410 | 532 | 382 |

The expectation that skipping blocks would make a 10% mask faster was wrong. A random mask leaves a match in nearly every
block down to a few percent, and the tenth match is farther away, so the tree prunes less. Such a search takes up to 1.4 times
as long as an unmasked one. To gain there, a batch must gather the codes of the matching rows once and scan only those;
see [index-format-2](index-format-2.md).

`ShardRouter.selectSeedShards` still counts unmasked rows. That is exact, but a selective mask leaves the bound infinite after
the seed round.
