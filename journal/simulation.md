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
