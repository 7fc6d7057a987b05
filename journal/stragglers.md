# Stragglers

## Problem

Every barrier and every pull waits for its slowest source, and each shard needs rows from all workers. Figures are measured
on 40 one-core machines with 200M `skewed` rows, one run each.

## Three mechanisms

| Mechanism | Covers | Trigger |
|---|---|---|
| `Scatter` repeats a call on the next replicas | A slow source of rows, statistics or hits | 4 times the median of the sibling calls, and at least 4 s in a build |
| `TaskDispatcher` duplicates a task and gives away the worker's queue | A slow builder | Twice the median, scaled by the shard's size |
| The leader tells all nodes to avoid a worker | A source that would delay every later pull | 3 lost races within 30 s |

The third exists because a hedge is costly: the substitute must label and sort the straggler's partitions first. All
nodes have to agree on the substitute, or several replicas repeat that work.

## A failure: one lost race was enough

At first a single lost race, or a slow replica target, marked a worker for two minutes. A fault-free build then marked 4
of 40 healthy workers, which built 2 shards each instead of 10, and the build took about 125 s. The likely trigger was
input that had fallen out of the page cache ([worker-memory.md](worker-memory.md)). Their partitions also went to only two
peers each, because the order of the other replicas was fixed.

Now it takes three reports, replica targets are not reported, and the order of the substitutes varies by partition. In
the later fault-free runs every worker built at least 5 shards.

## Killed workers

Killing 2 of 40 workers 35 s into the `shards` phase made a loaded build take 142.8 s instead of 129.7 s, with the same
digest and no query error. The mean time in pulls doubled, from 45 to 86 s per worker, since the peers of the dead workers
had to sort and serve their partitions. Replicas on silent workers are replaced during the phase, so the commit still took
0.7 s; replacing them only at the commit, as the first version did, was not timed.

A worker that is ten times slower has been tested for correctness in the simulation, but not timed.
