# K258: a rolling restart overloaded the cluster

**Found in** an availability test of release 0.4.0: six one-core workers with 3M rows, at half of their query capacity. Figures are measured, one per run, on a shared machine whose capacity varied from 160 to 280 queries a second.

**Symptom.** Restarting each worker after the previous one was `ready` gave a p99 of 4 to 12 s and up to 9% refusals.

**Cause.** A worker was `ready`, and got its full share of searches, as soon as it had the catalog. It then still had to load its indexes and compile its code. A start takes about 18 s of one core:
8 in the optimizing compiler, 4 in the first one, and 4 in the main thread.

**Fix.** A restarted worker reports that it is starting, and its peers try other replicas first. It loads its indexes and rows, searches its own shards until the compilers are mostly idle, and then opens its HTTP port.
It is `ready` two heartbeats later, when its peers know. `WorkerWarmUp` holds the order of all steps. The two build warm-ups are one class; those of the kernels and of the search need package-private code, and remain.

| Rolling restart | p99, ms | p99 with a dead worker, ms | Errors | Per worker, s |
|---|--:|--:|--:|--:|
| 0.4.0, with coordinators and a rebuild | 11,638 | | 9% | 13 |
| Avoided while it loads and warms up | 223 | 369 | 0 | 29 |
| Also with a closed HTTP port, so that the warm-up needs no pauses | 211, 144 | 180, 313 | 0 | 21, 20 |

Loading and warming up were not measured separately.

## A restart of all nodes misses its target of 25 s

| During a rebuild | First answer, s | Normal latency, s |
|---|--:|--:|
| 0.4.0 | 18 | 45; 60 to 73 in earlier runs |
| The port opens before the warm-up | about 20 to 30 | 33, 44 |
| The port opens after it | 31 | 35 |
| The same, but one worker has no shards and listens at once | 14 | 54 |
| No worker is avoided while over a third are starting | 35, 36 | 38; 90 while other programs probably used the cores |

In the fourth row the overload began at 30 s, which fits the first warm worker getting the searches of all its replicas. Hence the limit of a third. A closed port only delayed the first answer, so it
then opened at once on a worker that its peers did not avoid, and searches of clients end the warm-up.

The start and the rebuild alone need about 23 s of each core, so the target needs less compilation.

**The JDK 25 ahead-of-time cache gained nothing, and is not used.** One worker with 1M rows was ready after 17.9 processor seconds with it (19.9 with class logging), and 18.1 without. The cache supplied 5,197 of 7,226 classes,
but linked none, because the JVM could not archive the module graph, apparently for the incubating Vector API. It holds no compiled code. Try again when either changes.

### On the rebuild from row files

Measured once each on a slower, shared machine with a capacity of about 150 queries a second, during a night. Each row adds to the one above.

| Change | First answer, s | Normal latency, s | Refused queries | Rows from row files |
|---|--:|--:|--:|--:|
| None, but the version had shards on only four workers | 29 | 111 | 919 | 0% |
| Balanced version; early compilation of the kernels; [builds at nice 13](night-latency.md) | 28 | 54 | 299 | 66% |
| The port always opens after the warm-up, or 20 s; [busy workers keep their work](busy-workers.md) | 37 | **40** | 0 | 100% |

The early port was a wrong guess: it opened after 19 s, but the first answer came 9 s later, because the backlog starved the compiler. The overdue calls also made the build
discard healthy row files. A closed port costs 9 s in which some slow answers were possible. Coordinators accept queries meanwhile.

| JVM options, with six workers started at once | Port open, s |
|---|--:|
| Before | 16.8, 18.6; 22.0 with a compilation log |
| `*Simd*` thresholds at 2%, and `ProfileMaturityPercentage=1` | 16.6, beside the 22.0 |
| **Also less inlining in the first compiler** | 15.7, beside the 22.0; 14.1 in two close variants, beside the 16.8 and 18.6 |
| Also 20 times the thresholds for the Vector API's own methods | 12.6. Not used: a kernel compiled without their profiles might lose its vector instructions |

**The floor.** Until the latency was normal and the night had ended, each worker had spent 14 s in the optimizing compiler, 6 in the first one and 6 in its main thread. Those 26 s alone exceed
the target, and the three coordinators, on two shared cores, had a leader only after 16 s. It needs compiled code that survives a restart.

At `a6466b0d`, a rolling restart had no error and a p99 of 811 ms, against 252 with a dead worker. That is 3.2 times, and the target is 3.

**Tests.** `RestartedWorkerTest` covers readiness and routing. The simulation has no compiler, so only these runs cover the warm-up.
