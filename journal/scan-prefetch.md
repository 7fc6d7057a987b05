# Prefetching in the scan of a single probe

## Problem

On 66 one-core workers with AVX2, `scanNibbles` took 40% of the search threads' time during a night. [Prints at scale](prints-at-scale.md) had found that the lookup is the floor on AVX2, and
[the batch scan](batch-scan.md) had gained nothing from prefetching with AVX-512.

A microbenchmark took 31 ns per cached block, and 134 ns per block of a large array. The JVM compiles a block's lookups to 507 instructions on AVX2, which exceeds the reorder buffer,
so the cache misses of two blocks never overlap.

## What each change gained

Measured milliseconds of thread time per kNN query with k = 100, among 8M `manifold` rows, on a shared Zen 5 core. Separate processes differed by more than the effects, so the versions ran in one JVM, each with its own class
loader, and alternated by query. Their answers were equal. A version that is loaded later is up to 5% faster, so the table gives both orders where they were run. Each figure is one of three rounds.

| Change | Vectors | Before | After |
|---|---|---|---|
| The coarse nibbles of 32 blocks are read before their lookups | AVX2 | 13.6, 13.7, 14.1 | 12.3, 12.3, 12.7 |
| | AVX2, loaded first | 13.6, 14.4, 13.4 | 12.6, 13.4, 12.4 |
| | AVX-512, so it is off there | 9.0, 10.1, 11.0 | **9.3, 10.3, 11.3** |
| Then the fine nibbles and the later stages of a tile | AVX2 | 13.4, 13.6, 12.8 | 12.4, 12.5, 11.9 |
| | AVX2, loaded first | 11.3, 12.5, 11.4 | **11.3, 12.4, 11.4** |
| | AVX-512 | 8.7, 8.3, 9.0 | 8.2, 7.8, 8.5 |
| Then the boxes of a segment | AVX2 | 12.4, 12.5, 11.9 | 11.7, 11.8, 11.2 |
| | AVX2, loaded first | 11.3, 12.4, 11.4 | 11.2, 12.3, 11.4 |
| | AVX-512 | 8.2, 7.8, 8.5 | 7.9, 7.5, 8.2 |
| All, on 5M `skewed` rows | AVX2 | 1.33, 1.56, 1.37 | 1.16, 1.38, 1.22 |

Averaged over both orders, the changes gain about 8%, 4% and 3%. Scans that more than three probes share run none of them.

## What failed

| Attempt | Result |
|---|---|
| Reading only every second line of a block, or its first | No gain |
| One method for all prefetches, with the block size as a parameter | 4 to 6% slower than the first change alone, presumably because its loop is not unrolled |
| A loop over the columns in `scanNibbles`, instead of 16 tables that spill | 3% faster on AVX2, and 3% slower with AVX-512 |
| The same in `scanStage` | Batches took 6.1 to 7.1 instead of 4.7 to 5.1 |
