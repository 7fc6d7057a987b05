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

## The resulting rules

In 0.6.0, [build-floor](build-floor.md) replaced the shares and the demotion, and [overload-admission](overload-admission.md) extended the admission.

### Sharing a worker's cores

Searches run in slices of 10 ms of processor time. A request is cheap until it has used one slice on that worker, and then continues
as expensive. Each class takes turns within itself, and may use whatever the others leave.

| Class | Priority on Linux | Threads |
|---|---|---|
| Heartbeats, messages and HTTP | Normal | |
| Cheap searches | Normal for 60% of the cores, nice 13 beyond that | Cores + 5 |
| Expensive searches, index loads and large merges | Normal for 15% of the cores, nice 13 beyond that | Cores + 1 for searches |
| Batches of 64 or more queries | Nice 3 for 40% of the cores, nice 13 beyond that | Cores + 1 |
| Bulk transfers | Nice 5 | |
| Builds, imports and scrubbing; the JIT compiler | Nice 7 | Cores + 1, and up to 4 for scrubbing |

An unused share accumulates for 10 s, so a burst keeps the normal priority. While a thread of the last two rows is runnable, those
rows together are entitled to a quarter of the time that searches use. The threads of builds alone are entitled to a third of that time. Once they are 2 s of searches behind, all searches run at nice 13 until they have caught up.
On a single core, builds run at nice 13, and searches beyond their share at 19. On other systems all threads have the same priority.

### Slow workers and overload

| Mechanism | Rule |
|---|---|
| Replica choice | The first replica, which has the row file. It is skipped while it is suspected, slow or starting, or has not confirmed the progress of a slow call for twice the minimum hedging delay. |
| Hedging | A call is slow after four times the median of its siblings, within bounds that are at least 300 ms, or 350 to 450 ms for a relay. The bounds grow with the node's recent median call, which starts at 500 ms, up to 5 s, and then with the batch size. The second replica may have to load the index, so its call is slow only after the upper bound. |
| Progress check | A slow call is repeated on the next replica unless its worker confirms, within the lower bound, that the search is running or waits in a queue that advances. A worker that uses over 60% of its cores confirms any search of its last 4 s. A confirmation holds for four times the call's age, at most 2 s. |
| Hedging budget | Before the upper bound, a node repeats one call per 10 answered ones, and at most 16 at once. Refused calls use the same budget once more than two workers have refused a step. Other failover is free. |
| Batches | Calls with 8 or more queries of a batch of 64 or more share one circular scan per core, and start in arrival order. With over 12 of them, a worker refuses such batches at a backlog of 4 s, by its recent rate or the oldest call's age. |
| Admission on the receiving node | The limit is the number of requests that the node completed in the last second. Its minimum is 160 divided by the number of nodes, within 4 to 16. It applies once more than half of it has been in use for 2 s, so bursts and failovers pass, and it stays in force while many requests are refused. A request above it is queued, or else gets 503 `overloaded` at once. kNN queries may use a quarter of the limit even while range queries fill it. Batches below 64 queries and larger ones each have a separate limit of this kind, in which each counts once, and at most 128 large ones run at once; the large step and the labels do not count. |
| Queue on the receiving node | In the first 2 minutes of a backlog, as after a fault or a restart, requests above the limit wait in order. For 2 s after a client has disconnected the newest goes first, because the oldest would time out as well. One gets `overloaded` after 10 s or half of its timeout. It is not queued if the queue is too long for that wait at the limit's rate, if as many clients as the minimum limit have disconnected in this backlog, or if 192 queries or 32 batches already run or wait. |
| Refusals | Beyond 100 `overloaded` replies a second, a node pauses each refused connection for up to 1 s, its `Retry-After`, before it reads the next request. Clients that repeat at once on their connections thus leave the cores to searches. |
| Admission on a worker | A search is refused while its class has a backlog of 4 s. The backlog of expensive searches refuses a batch at once, and a single query after 30 ms of work. The caller tries the other replicas within the hedging budget, and then replies 503 `overloaded`. No second relay repeats a refused search. |
| Memory | Both nodes reserve a request's memory. Small queries have their own pools, so batches and slow readers do not displace them. A worker runs a large batch in waves of at most 1/32 of its heap. |

The clients retry a refusal until their retry timeout, so their callers see an overload
as latency first. The node counts refusals in `gngtree_http_requests_total`.
