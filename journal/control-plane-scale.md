# The control plane at 1,000 workers

Nothing above 40 workers had run, and the leader has one core. The simulation counted its messages, but not their cost.

## Method

`ControlPlaneBenchmark` (in the tests of `server`) drives three real coordinators with emulated workers, each on its own
TLS connection. It registers them, imports chunks, commits three versions, stops 5% and restarts all. No rows move.

```sh
gngtree init --secure --directory config --coordinator ... --worker ...   # three of each, on loopback
taskset -c CORE gngtree coordinator ...                                   # three times, with -Xmx2g
java -cp 'cli/target/lib/*:server/target/test-classes' org.gngtree.server.ControlPlaneBenchmark config LEADER_PID 1000 8000 8000
```

The leader had one core of a 32-core machine. The followers and all emulated workers shared two more, which inflates the
times of the two start phases. The machine's load average rose from the first column to 30 in the last, and each column
is one run, so counts and bytes are comparable and CPU times only roughly. Loopback hides the 9 CPU s per GB of the rented
machines' network.

| Measured: 1,000 workers, 8,000 chunks, 8,000 shards per version | Before | All but shared registrations | After |
|---|---|---|---|
| First start: live nodes declared silent | 553 | 8 | 0 |
| First start: catalog updates | 104 MB | 104 MB | 10 MB |
| First start: time; leader CPU | 20 s; 17 s | 37 s; 21 s | 25 s; 13 s |
| First start: calls that gave up and were repeated | 0 | 1,079 | 912 |
| Idle with the full catalog: leader CPU | 23-24% | 15-17% | 14-17% |
| Import: catalog updates | 257 MB | 227 MB | 228 MB |
| Commit until all workers have it | 1.4-2.5 s, 177-182 MB | 1.6-3.0 s, 177 MB | 2.2-3.3 s, 177 MB |
| 5% stopped, until all workers know | 5.0 s | 10.4 s | 9.3 s |
| Restart of all workers: time; updates | 7 s; 841 MB | 16 s; 843 MB | 18 s; 841 MB |
| Restart: calls that gave up and were repeated | 0 | 334 | 462 |
| The leader's peak resident memory | 1.71 GB | 0.91 GB | 1.07 GB |

The repeated calls and the slower restart are not explained. In the first column the leader was the first configured
coordinator and in the others the third, so each worker needed three handshakes on the two shared cores instead of one.
That is the likely cause, but it was not isolated from the throttle.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| A busy leader declared live nodes silent, and a build then replaces their replicas | A longer timeout always; a clock that stops while the leader is paused, which misses a backlog in its network thread | Extend the timeout only while over a quarter of the heartbeats are overdue. The loss of a whole zone is then detected late |
| After a long outage, the first workers to return would receive the files of the rest (found by reading) | Restart all repair delays, which a flapping node could repeat forever | Pause repairs for one extended timeout after such a return |
| Heartbeats took a quarter of the leader's core | An aggregation tree, whose idle connections are slow on the rented machines; a longer interval | 3 ms per member. It nearly doubles the time until all 1,000 workers know of a failure; callers notice one themselves |
| 1,000 registrations were 1,000 log entries, each sent to 1,000 nodes | | Concurrent registrations share an entry |
| A restart put 1,000 snapshots into a 2 GiB heap | Share the encoded reply, which does not bound socket buffers; transfer in pieces | At most 32 MiB in flight, freed by a receipt. A sync may therefore wait a minute; a coordinator whose disk hangs during its start can hold a caller that long |
| Every new revision encoded a new snapshot, and concurrent requests on a node each fetched the update | | Send an older snapshot with later entries; share one sync per node |
| The repair pass used several streams per file | An incremental pass, which needs every input to signal changes | Read the workers' state once per pass, and use loops |

Not built: relaying a commit through workers, or a columnar encoding of it. A shard costs 22 bytes per worker. The sizing
rule gives about 2,500 shards for B2 and 4,500 for B1, which extrapolates to 55 MB and 40 MB per commit. Ratis' entry
limit of 4 MB corresponds to about 190,000 shards. The catalog's maps are persistent trees, so a command copies none.

The wrong guess was that TLS handshakes dominate the start. Of 26 s of leader CPU from its launch to the end of the first start, the
JIT compiler took 12.5 s and the network thread 3.2 s. The compiler took another quarter of the core in the next 15 s.

An upload or a load from files still commits one entry per chunk, which every node receives. That was not measured at
this size.

## Generating replicas

`dataset generate` sent each chunk to two peers. At 5M rows per worker that is 5.2 GB through each worker's network, or
47 s of the 66 s measured on 40 machines (calculated at 9 CPU s per GB). Rows are a pure function of their number, so each
replica now generates its copy, and the checksums are compared. Generation takes 0.6 to 1.0 microseconds per row, which
makes 9 to 15 s the floor for three copies. On loopback, where transfers are cheap, 15M rows on three one-core workers
took 37.8 s before, and 37.0 s and 33.6 s after, while the workers were still compiling their kernels.

## History, queue and returning workers

These choices were reasoned, not measured.

- **Retention** by count alone lets a burst of requests expire a key within its retry window, and retention by wall clock
  lets a clock jump do so. The leader instead commits one command per hour of its term, which ages every key. Using a key
  resets its age: the import command walks over the keys of its earlier runs, and if one of those expired before the key
  of an interrupted run, the repetition would append the rows again.
- **A waiting build** yields to other datasets, rather than failing after a timeout, which would drop it for a fault that
  an operator can mend. Workers discard its shuffle data, since they lack the memory for two builds.
- **A removed worker** that returned kept a chunk without replicas but never offered it, and deleted one whose listed
  replicas were all lost. It now reports such copies, and the deletion delay passes only while a leader answers.
