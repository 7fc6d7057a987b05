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
still loses its queue. The 1.2x target is missed for sent bytes; a comparison with `balanced` and `--sorted` input is not yet measured.
