# Deterministic simulation

## Problem

Faults must hit every phase, including windows of a millisecond such as the commit, and a failure must be reproducible.
The cluster logic is blocking code on virtual threads, so the usual single-threaded callback simulator does not fit.

## Decisions

**One carrier per seed.** The JDK's package-private virtual thread builder takes an `Executor`, so each continuation
becomes an event of a seeded queue. A killed process's continuations are dropped, and no `finally` block runs.

**Shared locks.** Parallel seeds share Jackson's caches and the class loaders. A virtual thread that blocks on one of
their locks unmounts and is resubmitted by another thread at a random real time. Options, of which only the last was built:

| Option | Why not, or why |
|---|---|
| A JVM or class loader per runner | Every runner pays for JIT compilation |
| Detect the foreign wake-up and rerun the seed | A killed node's thread may be queued on the shared lock and block other seeds forever |
| The carrier waits and resumes the same thread | Contention takes no simulated time. Needs the lock's owner, hence the second `--add-opens` |

**The log is a model,** because Ratis has its own threads, clock and sockets. The price is that the simulation says
nothing about the rejoin protocol itself.

**Trigger points with probability p/n.** Purely random times would rarely hit a commit. Firing on the n-th occurrence of
each message, disk operation or log entry type with probability p/n needs no list of interesting points. In 9,998 seeds
741 faults hit the entry that publishes a version, against 10,986 on the far more frequent heartbeats.

**Large seeds use large leaves.** The first try, 60,000 rows with leaves of 8 to 128, gave up to thousands of shards. Each
shard builder calls all 1,000 workers at once, so millions of calls were in flight, and no such seed finished before
the run was stopped after several minutes. With 30,000 rows, leaves of 100 to 400 and cancelled timers purged from the
queue, seed 999 took 232 CPU seconds. The changes were not measured separately.

## Bugs found

Seeds refer to the state of the simulation when they failed; later changes gave them other scenarios.

| Seeds | Finding | Fix |
|---|---|---|
| 559, 727, 1833, 1874, 2278 | **System.** A worker kept a shard open after a repair had replaced its damaged file. The next query read the old file, failed, and marked the good copy as damaged. With two workers or a zone down, a fully repaired shard was unavailable. | `BlobStore` numbers file generations and `ShardCache` reopens. All five seeds passed with their scenarios unchanged. `ShardRepairTest` fails without the fix. |
| 999 | **System, speed only.** The profile's top entry was each node scanning all blobs of the catalog on every revision, and every second while a file awaited deletion. | The list is cached per change of the blob map. |
| 623, 1693 | **Check wrong.** "Every replica is damaged" did not mean lost: in 623 the partitions read around different damaged blocks, and the build committed. 1693 had the same symptom. | The scenario truncates or deletes each replica; the build must still fail. |
| 1339, 1702, 1838 | **Check wrong.** The build did say why it waited, but the client spent its 10 minutes in 3-minute timeouts on paused workers. | The check polls a coordinator, without retries. |
| 1388 | **Simulator wrong.** An old backup was restored onto a retired worker, the guard counted it as a replica, and the last real one was destroyed. | Retired nodes get no faults. |
| 237 | **Simulator wrong.** A refusal that met a one-way partition was dropped while the liveness check saw a healthy peer, so a call hung. | The refusal is retransmitted. |
| 1219, 6871 | **Check wrong.** It expected replicas on a draining worker in a cluster configured with 1 or 2 workers. | It counts non-draining workers, as `Placement` does. |

The last row also shows a limit of the API. A `setDraining(true)` that the client had given up on was applied after its
later, acknowledged `setDraining(false)`; in 6871 it had waited on a paused node. The call has no idempotency key.

The expectation was many more bugs. The first 558 seeds passed on the first run, which raised doubt about the checks and led to the
mutations below, and to stricter checks: partial partitions, one-way outages, and a build that must finish without two workers.

### Independent review of the five corrections

A model that wrote neither the simulation nor the corrections read each one against the code and the promise that it checks.

| Correction | Promise | Verdict |
|---|---|---|
| Lost input (623, 1693) | A build fails only once every replica is confirmed gone | **Justified, but weaker than before.** Truncation and deletion no longer cover a loss that only a checksum reveals, and any error passed, an internal one included. Now the error must name the chunk, and `DamagedInputTest` corrupts the same byte of every replica. |
| Waiting reason (1339, 1702, 1838) | Unreachable input makes a build wait and say why | **As strict.** The 10-minute limit is unchanged, one failed call is now a violation, and a failed build has no waiting reason. Like the old check, it accepts any text. |
| Retired nodes (1388) | One intact replica suffices | **As strict.** A retired node never restarts, so a file on its disk was no replica. Live nodes get the same faults as before. |
| Refusal (237) | No call hangs | **As strict.** TCP repeats a SYN whose reset is lost. A lasting partition still ends in the liveness timeout. |
| Replica count (1219, 6871) | Three replicas, capped at the configured worker count | **As strict.** The expected count never falls below `min(3, configured workers)`, whatever drains. It shares `Member.acceptsData` with the system, so it cannot detect a defect in that method. |

## Independent review of the checks for labels and file removal

A model that did not write the change reviewed how the history check and `DataLossGuard` were extended.

| Change | Verdict |
|---|---|
| Row counts are ordered by snapshot instead of by size | Needed, because a removal lowers the count. It was weaker in one case: the initial empty snapshot made 0 rows valid, so a dataset that became visible before its first commit passed. 0 is refused again. |
| A row count identifies a snapshot | Sound only if no count repeats, which `Importer.uploadFiles` did not ensure. `InputHistory` now refuses a repeated count. |
| Digests and answers use the snapshot's ids | As strict as before, and labels and the file list are compared in addition. |
| `DataLossGuard` keeps one replica of each label file | Matches the promise: labels are input and cannot be recomputed. The protection of other files is unchanged, and a scripted scenario destroys all replicas of a label file. |

## Planted bugs

`PlantedBugTest` wraps interfaces, so that it survives refactoring and needs no switch in production code. First failing
seeds when it was written: skipped fsync 3, dropped shard 1, partial answer 3, progress reset 7.

Once, single lines of the production source were also changed, each run on seeds 1 to 400 until the first failure:

| Mutation | First failing seed | Check |
|---|---|---|
| No directory sync after a rename | 10 | `build-dropped` |
| No read barrier | 13 | `progress` |
| A build's idempotency key is ignored | 4 | `build-accounting` |
| The files of a running build count as garbage | 1 | `build-replaces-workers` |
| A copied file is not verified | 5 | `file-changed` |
| Placement does not require two zones | 348 | `availability` |
| The catalog keeps no progress high-water mark | **none** | `ProgressReporter` also starts from the committed fraction, which probably hides it |

## Second reading of later test changes

A model that wrote none of them read the tightened lost-input, deletion, audit and row-count checks and found each at
least as strict as before. It found one loss of coverage: when the training mode moved from the cluster's settings into the
build request, clusters of 1,000 workers stopped drawing it, and small ones drew it half as often. Every build draws it again.
The other plans still run on small clusters only.

With that change, seed 4329 failed with `storage-converges`. **System:** a `setSchedule` attempt that its client had given
up on was committed after the acknowledged `deleteSchedule`, so builds ran every minute from then on. Each node had made
up its own key. The calls that set or delete a schedule, set the retention and change draining now take the client's
idempotency key, which the Java client generates per logical call; the simulated schedule client sends one as well.

### Second reading of that fix

A model that wrote neither the system nor the change reviewed commit `e8ff8ac`. **The fix is right, and the test is as
strict as before.** No check, limit, fault or seed changed. Only the client can tell that two attempts on different nodes
are one call, and the API's retry rule now asks for the key, so the simulated client does what a real one does. The
catalog then kept every key, and now keeps each for seven days, which exceeds any delay of an attempt.

| Finding | Consequence |
|---|---|
| A node that receives a key no longer draws two random numbers for its own, so seed 4329 need not reach the same interleaving. Its passing does not show the fix, and no test repeated the late attempt through the API. | The extended real-process workload repeats the request that set the schedule after the acknowledged deletion. The planted bug `schedule-key-ignored` reverts the fix. |
| Removing a file had the same defect. A late attempt removed file 1 of a later dataset with the same name (reproduced on a loopback cluster). | Fixed in `a582105`: a namesake continues the file ids. |
| A key that was reused with another retention or cron expression got 200 and had no effect, where the API promises 409 (reproduced). | Fixed in `a582105`. |
| The simulated clients still send no key for retention and draining. | Not weaker: a late attempt can only fail a seed. If one does, give them keys. |

## Faults and checks

### One run

| Stage | What happens |
|---|---|
| Start | The seed draws 1, 3 or 5 coordinators, 1 to 24 workers, 1 to 5 zones, latencies, core counts and all `ClusterSettings`. The limits are so small that 200 to 3,000 rows of dimension 1 to 6 fill many chunks, upper levels and shards. |
| First build | In 60% of the seeds a first version is built without faults; in the others faults start before the first election. |
| Faults | For 20 to 100 s, clients import with and without labels, generate, abort, remove files, build, cancel, poll, query, scan, verify, roll back and change retention on random nodes. They retry with idempotency keys, and 15% of the attempts time out early. 40% of the datasets have a build scheduled every minute. |
| Recovery | All faults end. The cluster has 10 simulated minutes for each recovery step. |
| Outage | One controlled outage of the fully replicated cluster. |
| End | In 10% of the seeds every replica of an input chunk is destroyed, with and without row files, and the dataset is then deleted. The history is checked. |

### Faults

Each seed enables a random subset of the kinds and allows 1 to 6 faults at a time, on workers and coordinators.

| Area | Kinds |
|---|---|
| Process | kill; pause of up to 40 s; pause of 61 to 120 s; wall clock jump; loss of leadership without a failure |
| Power | one node, all nodes; a zone killed, switched off, paused or cut off |
| Network | two-way, one-way and partial partitions; message loss and delay |
| Disk | slow; full; bit flips, zeroed ranges and truncation; return with an empty or an old disk; loss of every replica of a shard or of an input chunk |
| Operator | add a worker; drain a worker; remove a dead worker and replace it |

Faults start at random times and at trigger points: each kind of message, disk operation and log entry, the last both
when proposed and when committed. The n-th occurrence of a point fires with probability proportional to 1/n, so frequent
points such as heartbeats do not crowd out the commit of a version. `DataLossGuard` refuses a fault that would destroy the last
intact replica of an input chunk, a label file or a manifest. It lets a chunk lose all replicas if row files hold its rows, and
protects those until the chunk is restored.

### Checks

| Check | Fails when |
|---|---|
| `digest` | a committed build's digest differs from that of a one-thread build of the same rows |
| `answer` | an answer differs from `ReferenceScan`, which shares no code with the system, on the version that it names |
| `labels` | the labels of an answer differ from those imported, or are present or absent wrongly |
| `file-accounting` | the list of files differs from the acknowledged imports and removals |
| `schedule-once`, `schedule-resumes` | a run precedes its due time on the true clock and on the leader's median clock; a due time queues two builds, unless the first was early on the true clock and lacks rows; after the faults a schedule does not run on the true clock |
| `revision` | a status or a build miscounts the changes, or an answer's revision is uncommitted, below `min_revision` or older than what its node could learn at start |
| `answer-version` | an answer ignores `version` or `min_version`, is older than what its node could learn at start, or is older than a build committed without faults |
| `query-error` | a query fails with an error that is not retryable, unless its version is retired or none is acknowledged yet |
| `import-accounting` | a row count lacks an acknowledged import or removal, or includes part of one, or one twice |
| `build-accounting`, `build-dropped` | a key creates two builds; a build disappears, fails, or is cancelled unasked |
| `progress` | a status is behind one that any client received before the request; a final status changes; progress is 1 without a commit |
| `version-accounting`, `version-changed`, `version-lost`, `retention` | versions do not match the committed builds, rollbacks and the retention count |
| `replica-dropped` | a worker that is not draining loses its intact replica of a chunk before enough others have stored the file |
| `file-changed`, `file-deleted` | any node stores other bytes under a known file name, which covers rebuilt shards; a node deletes the last intact replica of a referenced file |
| `state-machine-determinism` | two coordinators compute different results or snapshots |
| `uncaught-exception`, `logged-error` | a thread dies of an exception, a client gets an unexpected error, or a node logs an error |
| `requests-finish`, `nodes-ready`, `builds-finish` | after the faults a request, a node or a build does not finish or recover |
| `storage-converges` | after the faults a file lacks an intact replica, or a disk keeps a file that the catalog does not place there |
| `verify` | a retained version is invalid after recovery, or earlier for any reason but a file without an intact replica |
| `availability` | a query fails at its first attempt with two replica holders down (also beside a drained worker), one zone, or all coordinators. Without a majority of either role, a lease may expire after 80 s |
| `read-lease` | a node has a lease but lacks a change of the versions that a majority of the workers applied over 120 s ago |
| `query-timeout` | with all replicas of a shard unreachable, a query takes over 30.1 s at the client |
| `build-replaces-workers` | a build waits for two workers that are unreachable or have a slow or full disk |
| `build-says-why-it-waits`, `lost-input-fails-build` | with input unreachable a build gives no reason; with input and row files destroyed it does not fail |
| `lost-input-is-restored` | with a chunk destroyed under a version whose plan has row files, a build does not finish |
| `worker-drains` | a draining worker keeps files |

`PlantedBugTest` wraps the node's interfaces so that it skips fsync, drops a shard from the commit, answers without an
unreachable worker's hits, or resets progress. It requires that a seed that passes without the bug fails with it.

### The runtime

| Interface | Simulated by |
|---|---|
| `Scheduler` | All virtual threads of a run share one carrier thread and a seeded event queue. `runWork` runs inline between two delays. The threads of a killed process are never resumed. |
| `Transport` | Calls behave as on TCP with a 5 s liveness timeout: refusal, reset, retransmission, lost replies, and delivery after the caller has given up. |
| `Disk` | A power loss cuts or zeroes unsynced contents and keeps a random subset of the unsynced directory changes. |
| `ReplicatedLog` | A model with delayed elections, quorums, stale leaders, appends that fail and still commit, lagging followers and snapshot restores. A restarted member votes after reaching a leader or a majority plus one. |

To stay reproducible, cluster logic must take time, threads and randomness from `Scheduler`, must not block while it
holds a monitor, and must not depend on the iteration order of `Set.of`, `Map.of` or identity-hashed keys.
`SimulationTest` compares traces between parallel runs and between two JVMs.

### Results

Seeds 1 to 10,000 all pass at commit `e8ff8ac`. The figures below are from the same seeds at `288f0f1`, which took 10 minutes and 192 CPU minutes on 30 threads of a 32-core AMD
EPYC machine. A seed with 1,000 workers takes several minutes.

| Counted over all seeds | |
|---|---|
| Faults | 156,202 |
| Faults at the proposal or the commit of a version's log entry | 680 |
| Faults by committed build phase | queued 15,371; scan 39,725; train 4,919; partition 4,905; shards 10,990; commit 6,929; activate 1,651 |
| Faults while an import is open | 64,123 |
| Elections | 36,753 |
| Answers and digests checked | 677,207 and 48,435 |

The leader's traffic during one fault-free build with 1,000 workers, as the mean of the ten large seeds (simulated;
30,000 rows in about 1,000 chunks, 143 shards, 4.0 s). Requests and replies count separately, and bytes are payload.

| Method | Messages | Bytes | Grows with |
|---|---|---|---|
| `leader.sync` (heartbeats and catalog updates) | 12,083 | 20.2 MB | workers x seconds; workers x size of the log entries |
| `version.load`, `version.activate`, `profile.usage` | 6,013 | 1.07 MB | workers |
| `build.shard` | 285 | 0.08 MB | shards |
| `build.reduce`, `build.train`, `build.value` | 192 | 0.16 MB | rounds x fan-out; open tree nodes |
| `blob.fetch`, `blob.read` (checkpoints and manifest) | 82 | 0.12 MB | levels |
| All | 18,657 | 21.6 MB | |

The `leader.sync` bytes include the last entries of the preceding import, which workers fetch during the build; with the
heartbeat interval of 3 s that 1,000 workers use, the same seed shows 40 MB. A
production build has several shards per worker, so its `build.shard` row and its commit entry are larger. The table omits `build.run`, one call per batch of partitions.

### Limits

- The log model assumes that consensus is safe. Ratis, the rejoin protocol, Netty, TLS and HTTP do not run here, and a
  coordinator's empty or old disk affects only its blobs. Coordinators are never removed.
- Threads switch only where they block, so data races between two blocking points are not explored.
- Work takes a random time that does not depend on its size, and links have no shared bandwidth. Simulated times say
  nothing about speed, and memory is not limited.
- Random faults damage blob files, not the scratch files of a running build.
