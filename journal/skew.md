# Skew

## Problem

One cluster holds 40% of the rows and has a small variance, so the root gives it one or two neurons. With a worker per
child, one worker would receive 40% of the input.

## Design

A child above the subtree limit is split again by all workers, with the rows still in place. On 200M `skewed` rows this
takes four levels. The subtrees are then packed, in depth-first order, into shards of about the limit, so a hot cluster is
just more shards. Skew costs passes over the input, not bytes on the network.

## Balancing the shards

A shard's size differs from the target by up to one subtree, and processors differ too. Measured on 40 one-core machines
with 200M rows; bytes per worker in the `shards` phase, busiest against mean, single runs:

| Assignment | Sent | Received |
|---|---|---|
| Round-robin, unbounded stealing | 1.92x | 1.24x |
| Heaviest shard first to the lightest worker; stealing up to 1.12 times the mean rows | 1.33x, 1.32x, 1.39x | 1.09x, 1.14x, 1.11x |
| Also: a task's straggler threshold grows with its size | 1.30x, 1.30x | 1.10x, 1.16x |

The second row should have been near 1.12. My explanation was that the largest shards run first and take twice the
median, so their workers were treated as stragglers and lost their queues, to which the limit on stealing does not apply.
Scaling the threshold changed little, so that was at most part of it. A worker that stalls a slot on a slow replica target
still loses its queue.

## The real cause was speculation

Per-worker spans showed one fast worker with 16 to 21 shards and 1.7 to 1.8 times the mean sent bytes. Duplicates did not
count towards the limit, started while tasks were still queued, and all went to the first idle worker. Each one also
took the queue from its straggler. The same happened in `generate`, so that some workers held a quarter of the mean number of
first replicas, and others twice the mean.

| Change, cumulative | Sent | Received |
|---|---|---|
| The limit also applies to orphaned tasks | 1.80x | 1.15x |
| A queue is given away only when a duplicate has won; limit 1.19 | 1.83x, 1.72x | 1.29x, 1.26x |
| Duplicates count, go to the lightest idle worker, and start later while tasks are queued | 1.22x, 1.21x | 1.10x, 1.12x |
| Shards of at most 1.25 times the target; steal the heaviest task; fewer slots for lagging workers | 1.20x to 1.27x | 1.10x to 1.21x |

The last row brought no visible gain in time or balance, on other machines; the bound on shard size was needed for memory.
A lower limit would meet 1.2x, but the fast workers already idle for 20 to 30 s at this one.

## Against no skew

Two builds each of 200M rows on 40 workers: `balanced` 79.0 and 76.3 s, `skewed` 84.2 and 82.2 s, and `skewed` in cluster order
74.9 and 75.4 s. They ran in that cluster in the order skewed, balanced, sorted, so later JVMs were warmer. At 2B rows the 40%
cluster costs a fourth level: 20 tree nodes remain open, and their pass takes 3 to 5 s.
