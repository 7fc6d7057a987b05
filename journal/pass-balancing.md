# The phases before the shuffle

## Problem

Under the standard load, `scan`, `train` and `partition` took 32 and 37 s at B3 (200M `manifold` rows, 40 one-core machines), although
the mean worker's build threads ran for only 6 s. Figures are measured unless labelled otherwise. Local ones come from a shared machine
whose speed varied by up to 2x between runs.

Each level costs a barrier for training and one for its pass. The open tree nodes of each level, and their share of the rows
(extrapolated from 4M rows with a scaled subtree limit):

| Input | Level 2 | Level 3 | Level 4 | Level 5 |
|---|---|---|---|---|
| `manifold`, 200M | 32, 100% | | | |
| `manifold`, 2B | 32, 100% | 1,024, 100% | | |
| `skewed`, 200M | 27, 99% | 121, 45% | | |
| `skewed`, 2B | 32, 100% | 659, 97% | 158, 7% | 1, under 0.1% |

## Result

B3 under the standard load, in seconds, one traced run each. **Searches and the scheduler improved between these commits too,** so the
columns do not isolate the changes below. The spread among the workers does show the balancing.

| | `f9d1a57` | With delegation and a gathered root | `227a98c` |
|---|--:|--:|--:|
| Until the root is trained | 7.9 | 4.6 | 0.8 |
| First pass: fastest, median and slowest worker | 0.6, 2.4, 8.5 | 0.7, 2.5, 3.3 | 0.6, 1.1, 1.6 |
| Training of level 2 | 2.1 | 1.6 | 0.5 |
| Second pass | 0.6, 2.2, 5.0 | 0.8, 1.7, 2.4 | 1.1, 1.8, 2.8 |
| Sort | 1.9, 5.7, 12.7 | 2.2, 4.6, 6.1 | 2.1, 3.0, 3.6 |
| **All three phases** | **36.6** | **18.8** | **9.9** |

## Delegating partitions

The [dispatcher](one-dispatcher.md) has since replaced this mechanism.

I first took the processor time of a pass for the largest term. It was the spread: one pass took 0.6 s on one worker and 8.5 s on another.
[stragglers.md](stragglers.md) found that one pass predicts the next poorly, so the balance is found during each pass.

A worker that has emptied its queue offers help to the workers with which it shares chunks. Those delegate batches from the tail of their queues, and
merge the results into their own reply, so `Scatter` still counts each partition once. The replies name the moves, the leader publishes them, and later
passes and all pulls start from the new owners. A slow worker therefore also sends fewer rows. A helper stops at 1.5 times an even share.

| Four local one-core workers, 3.6M rows, one worker stopped for two thirds of the time; alternating | The three phases, s |
|---|---|
| Without delegation, with the root's rounds | 6.1, 6.1, 6.5, 7.7 |
| With delegation and a gathered root | 3.2, 4.2, 3.7, 4.9 |

`partition`, which only delegation affects, fell from 2.3-2.9 s to 1.0-1.7 s.

- **Rejected:** returning the tree node ids and samples to the first owner. It needs no list of moves, but costs a third to a half of the saving (calculated).
- **A failure:** at first the list of moves was fetched from a request's sender, like every shared value. The push plan forwards a job before it has needed the
  list, so a builder asked itself, for ever. The 60 fixed seeds passed at first; a wider range found it. The list now comes from the leader.
- **Left:** a helper accepts batches from several peers at once. In one run a batch took 7.7 s there, and the phase ended without it.

## The root

Its seven later rounds took 1.3 s in all, which gathering the sample removes. The larger term surprised me: 2,000 single-row reads per worker took 0.2 s on an
idle worker and 3 s on a busy one, presumably because a background thread waits for the core after each read. They now run on disk threads. The root's
`Train` span was 3.9 s before that change and 0.7 s after it.

Above 512 workers the root still exchanges statistics. At 1,000, one trainer's calls should take as long as the rounds' 1.6 s (calculated, not measured).

## Cheaper passes

| Change | Gain |
|---|---|
| Reads of 2 MiB, decoded in blocks of 256 KiB; sorts reuse their row blocks | Context switches and device requests fell from 28% to 7% of a profile's samples. The processor time of 5M rows did not change measurably: 3.7-4.1 s before, 4.1-4.4 s after, while the unchanged `shards` went from 7.4 to 8.9 s |
| The samples forecast which children stay open. A pass keeps all their rows if they are at most 35%, and the next levels read nothing | See below. It should also save `skewed` its fourth and fifth read at 2B (not measured) |
| A resident partition is assigned in place | With all other changes of the time, 5M rows on six cores: `scan` 1.3 and 1.7 s fell to 0.8 and 0.7 s, `train` 0.3 s to 0.2 s |

On a worker with several cores, `scan` is now the device's time: `dd` with direct I/O read the same chunks in 0.9 s. Eight such workers on one disk, as in
`benchmarks/rebuild-local`, would need the page cache to do better. That was not tried, because of the page faults of [direct-io.md](direct-io.md).

## Duplicates

A point with many exact copies and many near-duplicates takes all 20 trained levels. Each split removes a few near-duplicates, so no child has all of
its parent's rows, which is what triggers a split by id. Changing that rule would change the digest.

| One core, 4M rows, 15% copies of one row and 15% within two ULP of it | `train`, s | Processor, s |
|---|---|---|
| Before | 21.9, 24.0 | 14.3, 14.7 |
| Retained rows | 7.2, 5.4 | 6.9, 5.2 |
| Also: a copy is compared with the previous row, not with its centre's columns | 5.0, 4.2, 3.7 | 4.7, 4.1, 3.6 |

That is still a quarter of the build, so **the target of 1.1x is missed for this input,** at about 1.35x (calculated from that share). What remains is four scans of all tree node ids per level.

## Broadcasting a level

At 2B rows a level has 8 MB. Along the reduce tree it crossed three layers in turn, each of which sent eight copies: about 3 s (calculated). On more than 64
workers the leader now pushes pieces of 128 KiB, each along its own tree of fan-out 4, and waits for at most 2 s. In the simulation no node sends two copies.
The time on real machines is not measured.

## Not built

All gains are calculated from the last trace, of a 69.7 s build.

| Option | Gain |
|---|---|
| Training the whole upper tree from one sample, which changes the digest | About 2 s, or 3%. A sample of 1.7% takes a full read, and training, assignment and sorting remain. Even free `scan` and `train` phases would gain only 8%. At 2B rows it saves one more read |
| Fusing the last pass with the sort | About 1 s. The shard plan would have to come from estimated counts, and manifests recompute it from exact ones |
| No barrier after `partition` | At most 1 s, since the median worker now ends that near to the last |
