# Running the checks side by side

**Problem.** `.ci/run` took 18 minutes on 32 cores, in three serial stages, and a failure printed no node log.

One run of 0.4.0 beside other work took 960 s: 80 s to build and lint, 328 s for the modules (`cli` 328, `simulation` 296, `cluster` 228), and 545 s for the process tests.
It used 178 CPU minutes without the detached nodes, which is 334 s of 32 cores.

| Change | Reason |
|---|---|
| The process tests start right after the build, with `SingleFaultIT` first | They are the longest job, and that class ended last. Their limits and their number of clusters are unchanged |
| The linters run on a copy of the sources | Error Prone runs inside the compiler, and delayed every test |
| Three forks for the simulation | Its classes ran in one JVM |
| Deterministic jobs have a lower priority | They have no real-time limits |
| The command's tests get disjoint ports | A probe cannot see a starting or stopped cluster |

**What failed.** With one pool of job slots and priority 19, the deterministic jobs held their slots without progress on a busy machine. They now have their own slots and priority 10.
Beside other jobs, a Raft server took the ephemeral port of a closed fake node in the client's tests, so those use another loopback address.

**Not built.** Reserved cores for the fault suite: it derives its number of clusters from them, and its 4,140 s of scenarios would take about 600 s on seven clusters.

**Result.** With nothing else running, `.ci/run` took 11 min 13 s at `dcc9b069`. The command's tests, the process tests, the simulation and the linters each take 8 to 10 minutes of that.
Beside eight builds and test runs it took 17 minutes, and at a load average of 400 a coordinator was not ready within 180 s, so the run needs the machine to itself.

**A run under load is a useful test.** At a load average of 350, `27e888fb` failed in five ways, of which three were defects of the product:

| Failure | Cause | Change |
|---|---|---|
| A row read got status 500 | `new TreeSet<>(set)` reads the size of a sorted set before its elements, and two threads drained the set of overdue nodes | The set is unsorted |
| A scheduled build's `submit_time` was 79 s after its due time | The due time follows the median clock, and `submit_time` followed the leader's | Both follow the median |
| A refused export reported "no open export" | The client repeated the request, and the first attempt had closed the export | The closed export keeps the cause |
| `tar` failed while copying the sources for the linters | The Python job created its directory meanwhile | The copy omits `clients` |
| `cluster status` reported running nodes as unresponsive | Probably the command's first TLS handshake exceeded its 3 s | None. Polling until both were ready made the test easier, and was undone |

The demo under `strace` also missed its 180 s in that run, which is unchanged.
