# Placing subtrees where their rows are

**Problem.** Shards were runs of subtrees, dealt to the workers by size, so a build sent nearly every row across the network. The previous version's row
files already hold the rows, clustered, and with stable training most subtrees get almost the same rows again.

## Rule

1. A subtree goes to the worker that has most of its rows in row files, if that is at least a tenth of them.
2. The others, and all of a first build, fill the spare capacity in depth-first order, as one region per worker.
3. A worker above 1.03 times its share gives away the subtree that loses the fewest local rows per row of excess that it removes.

A hard limit in step 1 was my first plan. One subtree can be an eighth of a share, so a worker at 1.04 would evict one, put another worker at 1.10, and get it back in
the next night. A move must therefore reduce the total excess by a tenth of the rows that it moves, and an unchanged input moves nothing.

**Speed.** The cluster only knew whether a worker is slow enough to be avoided. Shares are now weighted by the square root of the rate at which a worker read in this
build's pass, between 0.5 and 1.3, and only if that rate differs from the median by a factor of 1.5. Below that, noise would move rows every night. These constants were not tuned.

**Stealing.** A stolen shard crosses the network, and its subtrees return in the next night. A worker therefore steals only if it can start the shard at once.

## The layout must be durable

An index file is named by its build and shard number, and is rebuilt bit for bit when it is lost. The shards no longer follow from the tree.

| Where | Verdict |
|---|---|
| In the checkpoint file | It may be lost, and a new leader would then write other contents under the same names |
| Only in the manifest | A lost manifest is recomputed, which needs the layout |
| **In the catalog, and in manifest 2** | Chosen. Run lengths take about 3 bytes per shard in a first build, and at most 3 per subtree. It is removed with its version |

**Two failures.** The query router assumed that an upper node's shards are a range of numbers. The simulation caught it with 793 hits instead of 800, as soon as step 3 moved one subtree. And a
build that was cancelled just before its commit had lost its layout, and took the plan of an earlier release for its own.
