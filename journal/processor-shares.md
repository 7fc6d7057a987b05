# Processor shares

Searches had strict priority: builds ran at nice 19. A saturating load held a build at 0%. A range search that compared or decoded many rows was cancelled,
repeated behind the build tasks, and hedged after 5 s. Any call over 300 ms was hedged to a replica without the index in memory or a row file.

## Options

| Option | Verdict |
|---|---|
| Park searches in user space while the build is behind its share | Not built. It idles the core when build threads wait for the disk, and with several processes on one machine it throttles the wrong one |
| Fixed nice values per class | Not built. A weight that gives a build a third delays every query at normal load |
| Demote a class that has been busy for too long | Not built. A demoted class is busy for longer, so it would stay demoted |
| A token bucket of processor time per class; beyond it, threads with about a build's weight | Chosen. A thread cannot regain priority, so each class has two pools |
| Least attained service first within a class | Not built. A stream of medium searches starves a long one; round robin does not |

A search is resumable after every segment and every 256 rows read. It moves to the expensive class after 10 ms, and is cancelled only for the size of its reply.
Such a search, with over 16,384 hits on one worker, still repeats the work up to those hits: a cursor would have to pass through relays.
Before hedging, the sender asks the worker whether the search is progressing.

## Runs

B3 with the standard load, retention 1, root disks; one run each. A and B are two sets of 40 machines. Without load, a first build of `manifold` took 73.5 s on A
and 77.5 s on B, and 99.7 s on A with 0.1.0. Most rows change several things, so **the gain of each change alone is known only where stated.**

| Rows, machines | Program | Shares: cheap, expensive | Build's nice value | Result |
|---|---|---|---|---|
| `skewed`, B | 0.1.0 | | 19 | 98.6 s |
| `skewed`, B | `1b62654` | 25%, 10% | 10 | 76.4 s |
| `skewed`, B | With the admission changes | 15%, 5% | 7 | 97.5 s directly after a restart, then 73.3 s |
| `manifold`, A | 0.1.0 | | 19 | 134.1 s |
| `manifold`, A | `1b62654` | 25%, 10% | 10 | Collapse: almost no answer, and 0% after 200 s |
| `manifold`, A | With the admission changes | 15%, 5% | 7 | Still overloaded after 230 s; stopped |
| `manifold`, A | Fewer progress checks, backlog of 4 s | 35%, 10% | 7 | 192.5 s and 258 failed queries. It was a first build, and two workers had cell files of a discarded format |
| `manifold`, A | `aa913aa` | 60%, 15% | 7 | **94.9 s**, no error |
| `manifold`, B | The same with 8 search threads, the compiler at nice 8, and 8 requests per node | 60%, 15% | 15 | 100.2 s; p99 of single kNN 547 ms instead of 1,225 |
| `manifold`, B | `aa913aa` with a heap of 50% instead of 55% | 60%, 15% | 7 | 108.1 s, and no lower idle latency; dropped |
| `manifold`, B | Blocking compilation of kernels, 6 search threads | 60%, 15% | 7 | 98.2 s |
| `manifold`, B | Late first hedges, budgeted failover | 60%, 15% | 7 | 107.7 s |
| `manifold`, B | `0debd04`, with the kernel warm-up | 60%, 15% | 7 | **96.9 s** |
| `manifold`, A without one lost machine | 0.1.0 | | 19 | Unfinished after 300 s; not investigated |

## Why the first version collapsed

The wrong guess was that a quarter of a core covers the standard load. On `manifold` the search threads of a slow machine need 20 to 28% when idle, and their
messages about as much. Shares of 25% or 15% thus made a normal load an overload, and three loops sustained it:

1. **Retries.** About 3,000 refused calls retried every 1.2 s, and HTTP took 15% of each core. The backoff after `overloaded` now grows to 12.8 s.
2. **Admission.** Forty nodes admitted at least 16 requests each, more than the workers' backlog limit, so most queries were refused by one worker after
   the others had served them. Each gap also reopened the allowance for bursts. The nodes now divide 160 requests, and the allowance stays closed during refusals.
3. **Failover and progress checks.** A refused or hedged search reads its rows from many other workers, and every slow call was checked ten or more times.

Reading the thread's processor time after every step of an overdue slice also appeared in many thread dumps. It is now read only when the slice can have ended.

## The first 30 s after a restart

| Program | Answers a second, of 54 |
|---|--:|
| 0.1.0, on A | 27 |
| `aa913aa`; with the smaller heap | 0; 1 |
| Blocking compilation of the kernels | 0 |
| Late first hedges, budgeted failover | 4 |
| Direct warm-up of three kernels | 27 |

The warm-up's segments are so small that `measureBoxes`, `measurePositions` and the box distance never reached the optimizing compiler. Uncompiled vector code then
saturated the core, and left the compiler 1.5 to 5% of it. Blocking compilation did not help alone, because only one caller waits. It stays because the warm-up
was measured with it. The warm-up now takes 19 s on one shared core.

## What was still missed

[rebuild-under-load.md](rebuild-under-load.md) continues from here.

- **Beyond saturation a build gets 2.5% of the slowest workers.** At 300 queries a second, 84 were answered before the build and 53 during it. `scan` took 176 s, `train` 85 and
  `partition` 177, against 17 s together without load. Seven workers were saturated while their searches used 40 to 50%, below the share, so none was demoted: messages, the tunnel and stolen
  time took the rest. A share of the whole core is the wrong quantity. Next: give the build a reservation of its own, and demote searches while it is runnable and behind.
- **Destroying 2 of 40 workers** took the build to 283 s, and queries were still unanswered 55 s after the load had ended. That run's latencies and answer check were not retrieved, and the part
  of the lost row files was not isolated. The standard load is already two thirds of the capacity, so little extra work overloads the cluster.
- **The idle median on `manifold` is 60 to 74 ms against 40.** Workers made 600 to 2,700 disk reads a second, since rows and cells exceed the page cache of a 4 GiB machine. Another
  200 MB of page cache changed nothing, so the cause is unproven. The slowest worker takes 28 ms of a single query's 58, and the seed 16.
