# The barrier of the pass

**Problem.** At 400 workers `partition` took 13 s, of which 3.6 s were computing and 5.7 s the [tail](time-table-0.5.0.md#night-3). The aim was 5 s. **It is missed.**

## Where the time goes

Profiles of three of 66 one-core workers with 5M `manifold` rows each and two levels, in release 0.5.0 (measured).

| Per row | ns |
|---|--:|
| Distances: 100 per level, so 300 at 2B rows | 205 |
| Reading, verifying and decoding the row file | about 150 |
| The import's checksum, of which finding the row's chunk was 45 | 95 |
| Minima, grouping, counts and copies | 115 |

That is 2.8 s, and the queries and the host leave 65 to 70% of the core. The median holder thus needs 4.5 s. The machines differ widely: in one night the holders ended after 1.5 to 8.2 s.
The leader's serial steps are small there: `Collect results` took 0.09 to 0.18 s, and `Place subtrees` 0.11 to 0.23 s. Workers waited for the disk for at most 1% of the phase.

At 300 workers, `partition` took 8 to 10 s without a scan (measured): 0.5 s until the first batch, 3 to 4 s for the median holder, 6.5 for the last, and 0.8 to 2.6 s for `Place subtrees` on a leader with one core and a cold compiler.

## Changes

| Change | Own gain |
|---|---|
| One call per holder instead of one per batch. The leader polls only late holders | About 800 calls instead of 5,100 at 400 workers (calculated). On 66, `partition` took 8.4 and 8.6 s against 7.2 twice: the median holder was as fast, but the placement had changed, and the last holder had 18 batches |
| The chunks of a block's rows are looked up before its hashes | 96 to 103 ns per row instead of 126 to 127, with 8,000 chunks (microbenchmark on a busy core, alternating; the first old run took 185) |
| The buffer for a batch's copied rows starts at a quarter of its rows | 1 GB less to allocate per worker and night, where no buffer is reused (calculated) |
| A rebuild keeps the runs of its new rows and replacements on the heap | A pull reads no scratch file for them. Not timed |
| A holder that is far too slow is [replaced](holder-replacement.md) | `partition` took 18 s instead of 53 with four slow workers |

## Options that were not built

| Option | Why not |
|---|---|
| Reading ahead into the page cache | The phase waits for the core, not the disk, and the cache is smaller than the row files |
| Reading ahead into the heap | Two fifths of the rows fit, and save 220 ns each: 0.4 s of core time (calculated) |
| A first read during the training, for the checksum and the known levels | It spends 220 to 420 ns per row to save 90 to 290, and a trainer has no idle core for it. The slowest holder would gain about 1 s (calculated) |
| Proving during the training, from the old tree, that a row keeps its subtree | Only [78% do](stable-training.md), and the others are spread over all pages |
| Reducing the results while the pass runs | At most 0.2 s |
| Running the pass at the priority of the queries | Searches take 3 to 12% of the core, so the pass would gain little of it, and every query would wait |
| Starting shards before the last holder has ended | Until then no builder knows whether that holder has rows for it, and the tree needs the exact counts |
