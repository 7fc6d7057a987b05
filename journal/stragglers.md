# Stragglers

## Problem

Every barrier and every pull waits for its slowest source, and each shard needs rows from all workers. Figures are measured
on 40 one-core machines with 200M `skewed` rows, one run each.

## Three mechanisms

| Mechanism | Covers | Trigger |
|---|---|---|
| `Scatter` repeats a call on the next replicas | A slow source of rows, statistics or hits | 4 times the median of the sibling calls, and at least 4 s in a build |
| `TaskDispatcher` duplicates a task, and gives away the worker's queue if the duplicate wins | A slow builder | 1.5 times the median, scaled by the shard's size; 6 times while tasks are queued |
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

## A failure: killing 20 of 400 workers took down 371 more

At `4f547d9` I killed 5% of the workers 15 s into the `shards` phase of a 2B build. About 80 s later the first survivor
exited with `OutOfMemoryError`, and within four minutes nearly all had. Forty workers had never shown it, and the
simulation models neither memory nor processor time. No heap dump survived; the chain below is inferred from the collector
logs and the scratch files, which on many workers had grown to all three replicas of the input.

1. A dead worker's peers sort its partitions, one after another, at the lowest priority.
2. All 800 pulls wait for those peers, and hedge after 4 s. A hedge moves the peer's own partitions too, so more workers sort.
3. When a sort ends, hundreds of replies are allocated at once, beside two shards of up to 256 MB and two runs of 128 MB.

| Fix | Addresses |
|---|---|
| A source that is sorting says so, and no pull hedges for 12 s after such a reply | 2 |
| Substitute partitions sort in parallel, as runs of one partition | 1, 3 |
| No bulk reply is produced while 48 MB wait to be sent | 3 |
| A shard is at most 1.25 times the target; the heap is 55% of the memory, and the shard cache 3/7 of it | 3 |

They landed together. The same 20 workers were then killed at `ca1a990`: no other worker died, and the build took 142 s against 137.
On 40 workers, killing 5 cost 1.26x, and slowing one with nine busy loops 1.19x; that worker was avoided and built nothing.

## A failure: overlapping the first pulls with the slowest sorts

The `partition` barrier waited 10 to 15 s for the slowest of 400 workers, against a median of 5. I let each worker start pulling when its own
sort was done.

| 2B rows, second build | Slowest sort, s | First pull ends, s after the phase began |
|---|--:|--:|
| Barrier (`4f547d9`) | 15.5 | 23 |
| No barrier; finished runs are served at once (`21925fe`) | 33.4 | 36 |
| No barrier; nothing is served until all runs are sorted (`ca1a990`) | 25.5 | 29 |

A slow worker with 800 waiting calls handled 750 packets a second, which fits one heartbeat and acknowledgement per
connection. The tunnel and the hypervisor took 1.6 s in 4.4, and the sort 1.2 s. The barrier is back.

The only run with the restored barrier was disturbed: two workers were down, and a third machine disappeared. Its slowest
sort took 16.3 s, and the build 153.5 s. Some 700 pulls that began 90 to 110 s into the build took over 12 s, which I take to be that
loss. At 130 s, 507 of 3,922 shards then got a duplicate. **Speculation seems to mistake a stall of the whole cluster for
stragglers,** since it compares a task's age with the median of the whole phase.

| Option | Verdict |
|---|---|
| Compare with the median of recent tasks | Not built: during a stall no task finishes, so that median does not move either |
| Duplicate only tasks that later ones have overtaken | Not built: the last tasks of a phase, which matter most, have no later ones |
| **Limit the duplicated tasks to a tenth of the slots, oldest first** | Chosen. That is 80 at 400 workers, while 2% slow workers hold at most 24 tasks (calculated) |

`TaskDispatcherTest` stalls 50 tasks on 50 workers: all 50 got a duplicate without the limit, and at most 10 do with it. The gain in
a real stall was not measured.

## Not reproduced: a stall of the loopback benchmark

In about one run in four of `benchmarks/rebuild-local 10000000 8`, `shards` took 11.6 s instead of 3.2 s, and the machine was idle
for 10 s. At `835d8b6` such a run also sent 19% more bytes. The first guess was a deadlock or a lost wake-up in the transport, which
a hedge then ends. Reading `ReceiveBudget`, `FrameReader`, `FrameWriter`, `Rpc`'s reply permits and the `TRANSFERS` pool showed neither.

At `1bf1ada`, **0 of 30 builds stalled** on seven such clusters, 24 of them with queries. `shards` took 4.8 to 9.0 s. That machine had
a load average of 33 to 88, which could hide a race. All figures are measured. The traces hold 2,011 shard tasks:

| Step | Pull | Build | Write | Sync | Replicate |
|---|--:|--:|--:|--:|--:|
| Median, s | 0.15 | 0.05 | 1.39 | 0.45 | 0.70 |
| Maximum, s | 0.81 | 0.47 | 2.84 | 2.52 | 2.45 |

The disk that all workers share limits the phase. In the two builds whose device counters I read, it was busy throughout, with 58 to 182
requests in flight. Eight `dd` processes alone needed 3.8 to 4.5 s for 4.3 GB of direct writes, with no outlier in ten runs.
The common stacks in thread dumps 6 s into the phase waited for `pwrite`, `pread` or a sync, directly or through a call.

To see what a stalled disk looks like, a preloaded library blocked `fsync` and `fdatasync` for 8 s, from 2.5 s into the phase, without queries:

| Blocked nodes | `shards`, s | Idle, s | Network bytes, GB |
|---|---|---|---|
| None | 5.1 | 3.4 | 3.18 |
| Workers, two builds | 12.3, 12.9 | 10.8, 11.4 | 3.54, 3.64 (+11%, +15%) |
| Workers and coordinators | 9.8 as reported; the leader was lost meanwhile | 12.1 | 4.00 (+26%) |

All four builds committed the same `tree_digest`. A stalled disk thus produces the duration, the idle time and the extra bytes, which fit
speculation and replaced replication targets. It is the likely cause, but that is not proven, so no code changed. The trace of a stalled run would decide:
long `Write` or `Sync` spans on all workers indicate the disk, and long `Pull` spans the transport.

## Untried

The slowest 2% of the machines are 2.5 to 3 times slower than the median, which is below the hedging threshold. They set
each of the five barriers, about 20 s in all at 2B rows, and a tail of 12 s. Moving some of their partitions to faster replicas
after the first level looked promising, but the first pass predicts little. I took the 14 workers with the slowest first
pass of one 2B build (3.0 to 4.2 s, against a median of 1.6). In a build nine minutes earlier, 10 of them had needed 1.4 to 2.1 s.
Only 3 of the 14 were then far behind in the sort (18 to 26 s, against a median of 5), and the others took 6 to 11 s. A move costs the replica a
full pass and would mostly have been made for the wrong worker, so it is not built.

Those 3 had also been slow in the earlier build's sort (14 to 33 s). The next idea is therefore to choose the preferred replicas at the start of a build
from the sort times of the previous one, which costs no extra pass.
