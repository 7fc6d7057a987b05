# The serial start of a night

## Problem

In [0.5.0 on 400 workers](time-table-0.5.0.md), `scan` and `train` took 9.5 s, while 363 workers had no task. The arithmetic explains little of that. On one AVX2 core, with the real sample of
2 billion `manifold` rows, the root trains in 0.47 s, and each of the 32 tasks of the second wave in 0.4 to 1.2 s, on 167,000 to 322,000 rows (measured). The three levels have 8 KB, 262 KB and 8.4 MB.

The leader pushed each large value, and waited up to 2 s until every worker had acknowledged every piece. It thus waited for the slowest of 400 machines, which the next step did not need yet.
Values below 32 KiB were not pushed: all 400 workers fetched the root's wave from its one trainer, and the first level from the leader.

## Change

- No sender waits for its receivers. A worker waits for its own pieces, until none has arrived for 500 ms, and then fetches the gaps as before. One such timeout covers all values until another piece arrives.
- All waves and levels of a large cluster are pushed, so a worker need not know a value's size to decide whether to wait.
- A piece whose receiver cannot be reached goes to the next worker of its branch.

The messages are unchanged, so this works at feature level 1. It removes two thresholds: the leader's timeout and the minimum size.

## Gain

| Workers, rows | Program | `scan`, s | `train`, s |
|---|---|---|---|
| 66, 330M | 0.5.0, three nights | 2.0, 1.9, 2.0 | 1.1, 1.4, 1.2 |
| | With this change, on warm JVMs | 2.2, 1.7, 1.9 | 0.9, 0.9, 1.2 |
| 300, 1.5B | With this change, five nights | 2.9, 2.1, 2.0, 2.9, 2.9 | 1.9, 1.6, 2.0, 1.9, 1.6 |

All are measured, not alternately, and beside other changes. On 66 workers the levels are small, and the gain is about 0.2 s. [The full-size run](night-at-full-size.md) has both programs on the same machines.
With one of 20 workers stalled, the leader starts the pass 2.0 s earlier (`ValueBroadcastTest`, simulated).

## The trainers

On 300 workers the root's trainer waited 0.25 s for its wave, pulled 70 MB in 1.2 to 1.6 s, and trained for 0.4 to 0.6 s. None of these changes has been timed by itself on a cluster.

| Change | Gain | Test |
|---|---|---|
| From feature level 2, a sample's rows are packed | Over a seventh of its bytes (measured); about 0.3 s in both waves (extrapolated) | `SamplePieceTest` |
| In a large cluster, a worker opens the shuffle's connections after it has served the root's sample, or after 2 s, and leaves out that trainer | One call less per worker on the trainer's core; about 0.25 s (extrapolated) | `SamplePullTest` |
| The trainers are the fastest workers of earlier builds, and those marked as slow come last | Among 30 workers, the first by name was slow, and `scan` and `train` took 7 to 9 s instead of 3 (measured before the change) | `WorkerSharesTest`, for the order only |

The pull from a slow source is hedged no sooner than before.

## Wrong guesses, and options not built

- **The second wave was expected to end with a few large tasks or slow trainers.** On 300 workers its tasks took 1.1 to 1.9 s in a night, of which the pull took more than half. Choosing the fastest workers, or repeating
  each task on idle ones, would gain about 0.2 s there. Duplicates would also double the calls to the sources, which are what the trainers wait for. That guess was wrong for the root, which one slow machine trained every night, so the fastest workers are now chosen. Tasks are not repeated.
- **Training each gas on a group of workers** would divide the pull and the arithmetic: about 2.3 s less for both waves, calculated. It needs ten synchronous rounds per gas, each of which waits for the slowest member,
  a distributed selection of the lowest ranks, and a second trainer for feature level 1. Not built.
- **Routing by the root during the second wave** would use the idle workers, but read the row files twice. Reading costs about as much as one level of routing, so it gains nothing (calculated).
- **Fewer, larger pieces** would make a worker depend on fewer forwarders. They unbalance the trees, and were not needed once no one waited for acknowledgements.
- The first test measured from the leader's last push to its next call. Pushes start on their own threads, so the order varied, and seven of nine seeds failed. It now measures from the last result of the training.
