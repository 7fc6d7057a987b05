# Fault testing on real processes

## Problem

The promises must hold under load through faults that a test cannot ask an ordinary machine for: one-way partitions,
power loss, a full disk, a clock jump. The tests must need neither root nor switches in production code, and a pass must
mean something. [docs/guarantees.md](../docs/guarantees.md) describes the result.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Network faults | An `LD_PRELOAD` library adds a per-node offset to the destination port, where a proxy listens | Network namespaces drop real packets but need root. A plain proxy cannot tell which node connects, and needs separate advertised and bound addresses. |
| Power loss | The library traces writes and fsyncs; the test undoes the unsynced writes | Truncating to the last synced size misses the Raft log, which is preallocated and then overwritten. |
| Timing of a fault | The first checkpoint, shard or manifest file of a build, seen through inotify | The reported phase is committed twice per second, and a whole build of 30,000 rows takes about a second. |
| Row ids | One client appends, and retries each append until it is decided | With concurrent appenders a lost reply leaves the order unknown. Concurrent appends are therefore not covered here. |
| Duplicate builds | Every submission has its own seed | Comparing the ids in replies misses a duplicate whose reply was lost. |
| Range queries | Radius and box derived from the probe's first kNN answer | A fixed radius gives no hits or thousands, depending on the cluster, and no rows on the boundary. |
| Fewer than 8 cores | A fixed subset of 10 scenarios, because all 28 extrapolate to 42 to 126 minutes on two cores and CI has 90 | Shorter scenarios would weaken each one. A random subset would make a failure depend on the draw. |
| Node JVMs | C1 only, with scalar kernels | Not compared by measurement. The vector kernels run in the acceptance tests, which include a killed worker and leader. |

## Results

All runs shared a 32-core AMD EPYC machine with other work, at load averages of up to 300.

The default suite passed twice, in 7 min 43 s and 7 min 15 s. The second run recorded 82,928 exchanges in 28 scenarios,
and checked 38,989 non-empty answers, 404 digests, 442 builds, 535 appends and 19,992 progress readings. The full matrix
of 13 faults, 2 roles and 7 moments passed once, its pause scenario on a second run for the reason below. Six tests were
run on two pinned cores, and passed in 1.5 to 4.5 minutes each.

The suite found no broken promise. `ArchitectureTest` found a cycle between `core.search` and `core.shard`, which moving
`LocalIndex` removed.

### Planted bugs

`system-tests/run-planted-bugs`; each patch was caught on its first run.

| Patch | Scenario | Violations |
|---|---|---|
| `skipped-blob-fsync` | power loss on all nodes | `IMMUTABLE_FILES` 42, `AVAILABLE_QUERIES` 1,400 |
| `shard-dropped-from-commit` | no faults | `EXPLICIT_ERRORS` 1,317, `AVAILABLE_QUERIES` 1,308 |
| `shard-dropped-from-search` | no faults | `EXACT_KNN` 71, `EXACT_RADIUS` 44, `EXACT_BOX` 45 |
| `partial-answer` | all replicas unreachable | `EXACT_BOX` 1 |
| `progress-reset` | leader killed while a build waits | `MONOTONIC_PROGRESS` 14 |
| `early-vote` | stale coordinator, with an old and with an empty disk | `DURABLE_BUILDS` 135 and 251, `DURABLE_APPENDS` 104 and 103, and 11 other properties |

After the query path was rewritten, `shard-dropped-from-search` and `partial-answer` were moved to `ProbeDispatcher` and
caught again, with 105 and 2 violations.

The workload alone would hardly have caught the partial answer: its clients wait on the isolated nodes. The scenario
therefore sends one query for all rows itself.

In a run for 0.4.0, three patches no longer showed their violation. No existing scenario, check or expected property was changed.

| Patch | Cause | Repair |
|---|---|---|
| `skipped-blob-fsync` | `commitAs` had gained a `try`, and `patch` applied the hunk with fuzz to the disk probe's fsync instead | The hunk is regenerated, and the script passes `--fuzz=0`, so that such a patch fails to apply |
| `progress-reset` | `ProgressReporter` commits a fraction only if it is higher, so a lower one reached the catalog only together with another change, such as that of `waiting_reason` | A new scenario changes the leader while the build waits. Enlarging the planted bug instead had left the smaller one undetected |
| `early-vote` | The stale coordinators did elect a leader, but `HistoryGuard` stopped it before any status read could show the loss. Only queries did, as `VERSION_ORDER` | The patch also removes the comparison with the applied revision |

`skipped-blob-fsync` and `early-vote` were then caught in 3 of 3 runs, the latter with both disks, and each of the other five in one run. The four scenarios of the repaired ones passed unpatched.

### Failures that were not the system's

| Failure | Cause | Change |
|---|---|---|
| `verify` listed damaged replicas after a partition that damaged nothing | It also lists a replica that repair has assigned but not yet copied, as its documentation says. The checker had forbidden any such entry unless the scenario damaged files. | Entries are allowed during the run. In every scenario, damaging ones included, the final audit must reach a report with none. |
| Removing a coordinator never succeeded | Inferred, not traced: the first request outlasted the test's 5 s timeout during an election, and the repeats got 404. The cluster served writes throughout. | The test repeats the request until the member list lacks the node. |
| A paused node died, twice, once seen with exit status 129 | Both times the shell that had started Maven in the background had just exited, and stopped processes got `SIGHUP`. A stopped `sleep` reproduces it. | None. Run the suite in the foreground. |
| `ArchitectureTest` refused `server` using `formats`, `cli` using `QueryParser`, and `java.net.URI` in cluster logic | The rules were narrower than the design: both dependencies point downwards, and a URI opens no socket. | Exactly these three are allowed. |

### Independent review of these corrections

A model that wrote neither the system nor the tests reviewed the three corrections.

| Correction | Verdict | Change |
|---|---|---|
| `verify` may list replicas during the run | Justified: no promise forbids a replica that is still being copied. The tree must still be valid, `IMMUTABLE_FILES` still compares shards and manifests, and the audit has a timeout. A replica that is lost without a fault and repaired before the audit now goes unnoticed. One gap: the checker ignored a last audit that ended in an error. | That audit is a `VALID_TREE` violation. |
| The member list decides a removal | The right criterion, because the leader removes the Raft member before the catalog entry. Too lenient: it accepted any status, 500 included, and a node that had never been listed. | The node must be listed first, and each reply must be 204, 404, 409 or 503. |
| Three ArchUnit allowances | Strict enough. The cycle rule is unchanged, and `URI.toURL` is of no use without the forbidden `URL`. The pattern for `QueryParser` also matched longer class names. | The pattern is anchored. |

## Checking 2 billion rows

The recorder's own dataset and a local build per digest are impossible at that size, so `record-rebuild` repeats one
existing build, and takes the earlier digest as the reference. That is weaker than a local build only if both builds
are wrong in the same way, which `verify` and the answers would still have to miss.

The scan was parallel over queries, behind one thread that generated rows. It is now parallel over blocks. Each query
first sums 16 axes over a column-major block, in loops that C2 vectorizes, and finishes only the rows within its bound.
The partial sum is the reference distance's own prefix, so no margin is needed. Measured on 60M rows with up to 600
distinct queries: 3.9 CPU seconds per million rows, and 3.3 once boxes were filtered by the ball through their farthest corner.
A profile attributes a quarter of that to generating the rows.

## The extended workload

| Question | Choice | Rejected, and why |
|---|---|---|
| The rows of a version, once files can be removed | The one writer never lets a row count recur, so the count identifies them. Each file is scanned once, and the scans are merged per version. | Searching the states that overlap a submission would accept an answer that fits any of them. |
| Where the schedule runs | A second dataset | On the main one, a scheduled build could commit during a rollback, whose reply would no longer name its version. |
| Reaching a due time | The scenario moves the coordinators' clocks to it | Waiting costs up to 60 s. |

The power-loss scenario once failed with no violation but 0 cases of `EXACT_LABELS`: the workload had removed its only
labelled file before any build took it. That file is now never removed, and the scenario waits for one more commit after
the restart. The minimum is unchanged. A second reader confirmed that the change removes no check and only adds cases.

## Not covered

- A missing directory fsync, and torn sectors. The library also skips the real fsync, because only its trace matters.
- Real packet loss: the proxy sees byte streams, so it imitates the delays and resets that loss causes.
- Forced recovery, and a coordinator that moves to another address.

## The subset for small machines

A second reading by a model noted that the subset had no paused node, although P4 names them. `PAUSE` is now part of it.
The 70 s pause remains in the full suite only, because the whole suite may not fit 90 minutes on two cores.

## Runs on 12 machines

The same fault schedule ran twice, with the recorder and checker unchanged apart from the corrections above. It passed at
`c9c7bde`, shortly before the baseline (32,519 exchanges, 33 digests), and at `791ae59` (31,675 exchanges, 22 digests).
In both, about a sixth of the attempts got no reply, which is expected of clients that keep trying dead and paused nodes.

Neither this check nor any other test exposed the workers' running out of heap ([worker-memory.md](worker-memory.md)),
because a million rows do not fill it. Only the 200M-row benchmark did.

## Runs on 12 machines after the move to direct I/O

Direct I/O and a fix of the Raft log's flush had not met a real power loss. A model that wrote none of the system ran the
extended workload, with the availability windows fixed before each run. The earlier schedule had not aimed at the
leader. Here it lost power, was cut off one way, was paused and had its clock moved.

| Commit | Faults | Exchanges | Answers | Digests | Appends | File comparisons | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| `5941c5a` | The [schedule below](#result-on-separate-machines), 450 s | 43,113 | 26,151 | 18 | 58 | 1,713 | 0 |
| `5941c5a` | Power loss three times on all 12 machines and once on all workers, 220 s | 24,621 | 5,833 | 5 | 17 | 951 | 0 |
| `71b41fc` | The schedule, 450 s | 41,563 | 26,084 | 26 | 52 | 2,041 | 0 |
| `64d6d1f` | The schedule, 450 s | 40,161 | 25,877 | 25 | 48 | 1,804 | 0 |
| `4017c12` | The schedule, 450 s | 41,527 | 26,120 | 22 | 62 | 1,876 | 0 |

After each power loss the workers' files were hashed before the nodes started, so that repair could not hide damage.
No node logged an exception or exited by itself.

In the first run, the packet loss and the slow disk lasted 135 s instead of the intended 90, by a mistake in the
schedule. The window that follows the last recovery therefore began after the clients had stopped, and was left out.
The later runs have it.

| Observation | Detail |
|---|---|
| The first election after all coordinators start is slow | 6 to 14 s from joining the Raft group to a leader, on one core. With a running majority, the leader's power loss cost 3 to 5 s in the earlier runs. In the fourth it cost 12 s, which was not traced; the other two coordinators had restarted 15 and 31 s earlier. The first answer after all machines lost power took 18 s in the third run and 26 s in the fourth, of which 24 s passed before there was a leader. |
| Faults cost latency | In the third run the median of the successful queries stayed at 13 to 28 ms in every phase, and the 99th percentile was 0.9 to 3.3 s before all machines lost power. During the replacement the slowest answer took 5.1 to 5.3 s on each undisturbed node, and 27 s on the worker with the slow disk. In the fourth run the medians were 12 to 30 ms, the 99th percentiles 0.6 to 4.4 s, and those slowest answers 5.1 to 5.4 s and 16 s. |
| The 5.1 s answers match a hedge delay | `LARGE_HEDGE` in `ProbeDispatcher` waits at least 5 s before it repeats a large range query on another replica. This is a reading of the code, not a trace. In the fourth run, all 45 requests that took 4.9 to 5.6 s during the replacement contained a box over all rows. |
| The leader now logs nodes going down and returning | In the first three runs no line said so. The fourth has 15 `is down` warnings, all for nodes under a fault, and `is up again` lines. Only the current leader logs, so a return has no line if the leader changed in between. |
| This power loss is weak for bulk data | The machines keep direct writes, and any fsync saves all creations and renames. The `skipped-blob-fsync` patch was not run on them, so it is unknown whether they would expose it. |

The deployment guide was followed on six of these machines, with both example clients and a rotation of the
certificates. The machines do not boot systemd, so the units passed only `systemd-analyze verify`, and their command ran
as the service user without the sandbox.

## Review of three changed tests

A model that wrote none of these changes ran the earlier form of each test on the product of `835d8b6`. Counts are measured;
seeds are simulated.

| Commit | Change | Earlier form | Verdict |
|---|---|---|---|
| `835d8b6` | `StaleQuorumTest` starts the recovered member first | Old copies started before it in 1 of 20 runs | Weaker, and hid a loss of acknowledged writes |
| `faf1e52` | `DamagedInputTest` fixes seed, leaf size and plan | 100 of 100 seeds pass. With that commit's radius query, 25 fail, all under the plan `none` | Narrower, with a stricter query; no product fault |
| `faf1e52` | `HistoryScriptIT` doubles its rows | 6 of 6 runs pass, with 33 to 70 progress readings of the required 30 | Not weaker; no product fault |
| `140bd21` | The simulation accepts a 503 after a loss of input if a row file is absent | Of 400 seeds with such a loss, 76 get a 503, all under the plan `none` | Weaker than that plan requires |

### Forgotten conflicts

The race was only a symptom. Evidence against a log lived in one process, so it ended with a restart, which a supervisor
performs at once. Meanwhile the recovery steps tell the operator to stop the member that has the evidence. Each test below fails at `835d8b6`.

| Forgotten | Effect while the witness is down | Test |
|---|---|---|
| A conflict that ended a running member | Four old copies of five elect a leader again | `StaleQuorumTest.restartedOldCopiesRememberConflict` |
| A conflict that made a starting member wait | The same, without any restart | `waitingOldCopiesRememberConflict` |
| A later epoch | The superseded group elects a leader again | `restartedMembersRememberForcedRecovery` |
| A worker's applied revision | The next leader acknowledges a write, with three coordinators too | `LostHistoryTest.laterLeaderRemembersTheLoss` |

| Option | Result |
|---|---|
| A marker that only a forced recovery clears | Not built. The intact member has it too, so a return to the latest directories would no longer suffice. |
| Each member waits for its own witnesses | Not built. Three members that never met the witness would elect a leader beside a fourth that did. |
| **Polls carry the stored names of the witnesses, and require their replies** | Chosen. The existing rules then decide, so it adds no way to start. |
| For a worker's evidence, a file on the leader | Not built. Another coordinator would succeed it. |
| **The leader commits `RequireRecovery`** | Chosen. It is replicated, disappears with the stale log, and expires with the epoch. |

The restored test then passed 60 of 60 runs. One more of the first 20 had failed in the harness, which copied a running
member's directory while that deleted its bootstrap marker. The copy now skips a file that has vanished.

### The fixed seed and the doubled rows

The seed hid nothing: 100 other build seeds and leaf sizes pass with row files. Fixing the parameters excluded the plan `none`,
under which no copy of the damaged rows exists. The case with row files draws its parameters again.

The commit gives no reason for the rows. The likely one is that a rebuild of 1.2 s barely yields 30 progress readings, which every
faster build would bring back. The test has 500,000 rows again, and the recorder polls a young build more often: 58 readings in 1.4 s.
It also checks that the recorder has not seen the commit before the kill.

### The accepted 503

Release 0.1.0 answered after any loss of input, because shards held three more copies of the rows. Under the plan `none` that is
impossible, so some exception was necessary. But the check read the disks, and thus excused every row file that the product had failed to keep.
With the refill of row files disabled, 11 of 200 seeds got a 503 under a plan with row files, each in the form that the check accepted.
The plan now decides: that bug fails 7 of 100 seeds, and the product passes 400 of 400, each with a loss of input.

The two known deletions of last copies were not hidden by this exception. The check never drained, removed or restarted a worker after the loss;
`LostChunkTest` does.

## Promises and their tests

The history checker tests the properties of [guarantees.md](../docs/guarantees.md) that are named in capitals. Each has a minimum number of cases, so a run in which little succeeded fails.
The extended workload (`record --extended`, `ExtendedWorkloadIT`) adds labels, batches, pages, filters, candidates, removals and schedules. The other promises have these tests.
Lower-case names are [checks of the simulation](simulation.md#faults-and-checks).

| Promise | Tests |
|---|---|
| `DELETED_ROWS` | Also `DeletionTest`, `UpdateTest`, `DeletionFaultTest`, `DeletionIT` |
| G1 | `AgeHistoryTest` |
| G2 | `query-timeout`, `CandidatesTest` |
| G3 | `QueryFeaturesTest`, `QueryLimitsTest`, `SlowClientTest` |
| G4 | `digest`, `QueryFeaturesTest` |
| G5 | `read-lease`, `ReadLeaseTest` |
| G6 | `RepeatedRequestTest` |
| G7 | `GngTreeClientTest`, `test_connection.py` |
| G8 | `StoredSchemaTest`, `ConcurrentImportIT`, `DirectLoadIT`, `InvalidImportIT` |
| G9 | `FileAdmissionTest`, `RepeatedImportIT`, `ConcurrentImportIT`, `StoredReleaseIT` |
| G10 | `ImportIT`, `FileAdmissionTest`, `StoredReleaseIT`, `LabelsAndFilesTest` |
| G11 | `ImportSpaceTest` |
| G12 | `UncommittedChunkLossTest` |
| G13 | `ErasureTest`, `UpdateTest`, `DeletionFaultTest`, `DeletionIT` |
| G14 | `ExportTest`, `DeletionFaultTest`, `ExportIT` |
| G15 | `file-deleted`, `storage-converges`, `ReturningWorkerTest` |
| G16 | `InputBalanceTest`, `replica-dropped` |
| G17 | `FailedDiskTest`, `HungDiskTest` |
| G18 | `LabelsAndFilesTest`, for a label file |
| G19 | `StoredReleaseIT` |
| G20 | `StaleDiskTest`, `MembershipTest`, `FiveCoordinatorIT` |
| G21 | `StaleQuorumTest`, `MessageGateTest`, and the [exhaustive model](coordinator-rejoin.md#exhaustive-model) |
| G22 | `LostHistoryTest` |
| G23 | `QuorumReadTest` |
| G24 | `BackupRestoreIT`, `AdoptionTest`, `AbandonedRecoveryTest`, `MembershipTest`, `OrphanedFilesTest` |
| G25 | `LostDeletionTest` |
| G26 | `LateHeartbeatTest` |
| G27 | `BuildQueueTest`, `SlowWorkerTest` |
| G28 | `SmallLeafIT`, `LocalBuilderTest`, `LeafSizeLimitTest`. None measures the pools' fractions of the heap |
| G29 | `QueryAdmissionTest`, `QueryAdmissionQueueTest`, `QueryOverloadTest`, `ReducedCapacityTest`, `RefusalThrottleTest`, `SearchSchedulerTest`, `SlowClientTest` |
| G30 | `DisconnectedClientTest` |
| G31 | `RestartedWorkerTest` |
| G32 | `SearchSchedulerTest`, `SystemSchedulerTest`, `BackgroundReservationTest`, `StandbySearchTest`, `ScatterTest` |
| G33 | `MemoryBudgetTest`; `MemoryOverloadIT`, with 512 MiB heaps and nearly empty caches |
| G34 | `TokenTest`, `AccessControlTest` |
| G35 | `TransportSecurityTest`, `RaftPortTest`, `NodeRemovalTest`, `RemovedNodeIT` |
| G36 | `AuditLogTest` |
| G37 | `ClusterInitializerTest`; `DashboardFixture` fails on a Content-Security-Policy violation. No test checks where the token is stored |

The process tests run 3 coordinators and 6 workers in 3 zones, with TLS and 18 clients.

### One node

`SingleFaultIT` injects each fault into a worker and into the leader. While the fault lasts, an append must be
acknowledged, a build must commit, and no query may fail on another node. A fault begins at one of seven moments: during
an import, or in the scan, train, partition, shards, commit or activate phase of a build.

| Fault | How it is injected |
|---|---|
| Kill, pause | `SIGKILL`, `SIGSTOP` |
| Power loss | `SIGKILL`, and every write that no fsync followed is discarded |
| Partition: two-way, inbound, outbound | A proxy between each pair of nodes holds the traffic. Clients still reach the node. |
| Packet loss | The proxy delays 10% of the segments by retransmission timeouts, and resets some connections |
| Clock jump | The wall clock moves by 5 hours, forwards or backwards |
| Slow disk, full disk | Each fsync takes 500 ms; each write fails with `ENOSPC` |
| Corrupt or truncated files | All blobs of a running worker, or all Raft files of a coordinator across a restart |
| Empty disk, old disk | The node restarts with no files, or with a copy from earlier in its last run |

### Several nodes, and maintenance

| Fault | Outcome | Test |
|---|---|---|
| Two workers that share a shard, or one zone with the leader, down | Queries and builds continue | `OutageIT.servesQueriesWithoutTwoWorkersOrOneZone` |
| All coordinators down | Queries continue on the running workers, while a majority is connected | `OutageIT.servesQueriesWithoutCoordinators` |
| Two coordinators down, and a worker has missed an activation | It learns of the version from its peers; queries continue | `OutageIT.servesQueriesOnAWorkerThatMissedActivations`, `MissedActivationTest` |
| The leader and a worker paused for 70 s, waking after the commit | Queries and builds continue, and both rejoin | `OutageIT.toleratesLongPauseThatEndsAfterCommit` |
| The leader killed in the middle of a slow or a waiting build | Progress keeps its high-water mark | `OutageIT.keepsProgressWhenLeaderChanges`, `keepsProgressWhenLeaderChangesWhileBuildWaits` |
| All nodes killed, or losing power, at once | Nothing acknowledged is lost, and open builds commit | `OutageIT.losesNothingWhenAllNodesAreKilled`, `losesNothingWhenAllNodesLosePower` |
| Two builders, or a builder's zone, killed directly after a commit | No query fails; the other replicas read rows from the input | `OutageIT.servesQueriesWhenBuildersAreKilledAfterCommit` |
| All replicas of an index file unreachable | Queries that need it get 503; the build waits and says why | `OutageIT.failsExplicitlyWhileAllReplicasAreUnreachable` |
| All workers' disks full | Queries continue; the build waits and says why | `OutageIT.waitsWhileAllWorkerDisksAreFull` |
| A coordinator returns with an old or empty disk while the leader is down and the third lags | It does not vote until the leader returns | `StaleCoordinatorIT` |
| The leader and a worker killed at a schedule's due time | One build; batches, pages and labels continue | `ExtendedWorkloadIT.runsScheduleOnceWhenLeaderAndWorkerAreKilledAtDueTime` |
| All nodes losing power after a file removal | Labels, the removal and the schedule remain | `ExtendedWorkloadIT.keepsLabelsRemovalsAndScheduleWhenAllNodesLosePower` |
| All replicas of an index file destroyed | It is rebuilt bit for bit | `MaintenanceIT.rebuildsShardThatLostAllReplicas` |
| All replicas of an input chunk destroyed | It is restored bit for bit from the row files, which no drain, removal, retirement or upgrade deletes before | `LostInputIT`; in the simulation, `LostChunkTest` and `MigrationTest` |
| Three workers lost for good, one after another | Replicas are recreated in between | `MaintenanceIT.repairsReplicasOfDeadWorkers` |
| Two workers added; three drained and removed | No query fails | `MaintenanceIT.movesAllDataFromDrainedToAddedWorkers` |
| Every coordinator replaced in turn | No query fails on a worker | `MaintenanceIT.replacesEveryCoordinator` |

### Gaps

The emulated power loss keeps file creations, renames and deletions; the simulation discards them.
No real-process fault test covers the following.

| Area | Not covered under faults |
|---|---|
| Imports | Concurrent appenders, resuming an import, duplicate fingerprints, and workers that read S3 or a format other than `.fbin` |
| Datasets | Deletion, a changed retention, and the erasure of a removed file from the disks |
| Queries | `timeout_seconds`, `explain`, `too_many_hits`, `scan`, tree nodes, overload, and plans other than the default. Relays, which need over 64 workers, ran only in the 400-worker run. |
| Builds | Execution plans other than the default; schedules with a time zone |
| Disks | Read errors, a read-only disk, and a disk that hangs |
| Cluster | Forced recovery, a coordinator at a new address, the rotation of tokens, and the audit log |
| Clients | The Java and Python clients: the recorder sends HTTP requests and fails over by itself |

### Other acceptance tests

| Test | Shows |
|---|---|
| `DigestIT` | One digest for the local build and 1, 3 and 8 workers; 1, 7 and 64 partitions; 1 to 7 threads; AVX-512, AVX2 and scalar kernels; a killed worker or leader. Another seed gives another digest. |
| `InvalidImportIT` | NaN, infinity and a truncated file are refused with file and row, a wrong dimension with the file, and the dataset is unchanged. |
| `FingerprintIT` | 80,000 real descriptors on 8 workers verify, and 500 probes equal the full scan for each query type. It runs if `-Dgngtree.fingerprints` names the directory with `fingerprint-kaze-base.fbin` and `fingerprint-kaze-queries.fbin`. |
| `DemoIT` | `gngtree demo` succeeds. |
| `ArchitectureTest` | Modules and packages depend one way. Cluster logic uses no clock, thread, socket or file directly. |

### Running the tests

```sh
./run-tests                                 # everything; below 8 cores, a subset of the fault suite
./run-tests -Dgngtree.faults.all=true       # all fault scenarios on any machine; false selects the subset
./run-tests -DexcludedGroups=fault          # without the fault suite
./run-tests -Dgngtree.faults.moments=7      # each single fault at all seven moments, on both roles
system-tests/run-planted-bugs [NAME...]     # patches a copy of the sources with a bug, and expects a violation
```

The fault suite needs Linux and `cc`, which compiles an `LD_PRELOAD` library; it does not need root. It runs one cluster
per three cores. By default each single fault gets 2 moments per role with 16 or more cores, and otherwise 1. Each
scenario leaves its node logs, `timeline.txt`, `history.jsonl` and `report.txt` in `system-tests/target/runs/`.

The 41 real-process tests took 7 min 15 s on a 32-core AMD EPYC machine that was also running other work. On two
cores a scenario takes minutes, and there are 31. A machine with fewer than 8 cores therefore runs these 12 by default,
unchanged; all of `.ci/run` then took 76 minutes on two cores (`ac4cca8`). Each is checked for every property of its workload.

| Scenario | Chiefly tests |
|---|---|
| `SingleFaultIT`: kill, pause, two-way partition | P1 and P4: builds commit, with the same digest |
| `SingleFaultIT`: corrupt or truncated files | P2 and P3 |
| `OutageIT.servesQueriesWithoutTwoWorkersOrOneZone`, `servesQueriesWithoutCoordinators` | P1: the previous version keeps serving |
| `MaintenanceIT.rebuildsShardThatLostAllReplicas` | P1, P2 and P4: immutable files |
| `OutageIT.failsExplicitlyWhileAllReplicasAreUnreachable` | P3: no partial answer |
| `OutageIT.losesNothingWhenAllNodesLosePower`, `StaleCoordinatorIT` with an old disk | P5: durability |
| `OutageIT.keepsProgressWhenLeaderChanges` | P5: progress |
| `ExtendedWorkloadIT.runsScheduleOnceWhenLeaderAndWorkerAreKilledAtDueTime` | The extended workload |

The planted bugs are a skipped fsync, a shard dropped from the commit or from the search, a partial answer, a progress
reset, an early vote and a schedule request whose key is ignored. The checker catches all seven. `HistoryCheckerTest`,
`RebuildCheckTest` and `ExtendedCheckTest` cover the checker in seconds, with falsified histories.

### Result on separate machines

At commit `4017c12`, 3 coordinators and 9 workers in 3 zones ran on 12 one-core machines with TLS, while 60 clients and
the extended workload ran on a million rows for 450 s. **Every property held** in the 41,527 recorded exchanges, which
include 26,120 answers, 22 digests, 62 appends and 9 scheduled builds.

| Faults | Applied to |
|---|---|
| Power loss, with unsynced writes dropped | One worker; each coordinator in turn; all coordinators; all 12 machines |
| Partition | Two workers; one zone; one way from a worker and each coordinator in turn |
| Pause of 69 s | A worker and the leader together |
| Clock jump, during the pause | The new leader by a day; a worker by minus an hour |
| Machine destroyed and replaced by an empty one | A worker and the leader together |
| 10% packet loss; a disk limited to 30 operations and 3 MiB per second | One worker each, during the replacement |

Until all 12 machines lost power, no query failed on a node outside the fault, and each of 18,734 queries succeeded on
some endpoint, except for 19 that asked for a retired version. The first answer came 28 s after that power loss.

These machines keep direct writes and never tear a 4 KiB block, so their power loss tests the fsync of the Raft log and
of file metadata more than that of bulk data. A million rows do not fill a worker's heap, so the run does not test the
memory bounds.

At commit `ca1a990`, 20 randomly chosen workers of 400 were killed during a rebuild of 2 billion rows, while 60 clients
queried. The build committed with the digest of the undisturbed build and passed `verify`. In the 10,976 recorded exchanges,
each of 6,949 queries succeeded on some endpoint and equalled the checker's scan, and progress never went backwards.

### Checking a cluster on separate machines

`system-tests/history` needs the checkout's scripts, a JDK, and the jars that `mvn -DskipTests package` leaves in
`cli/target/lib` and `system-tests/target/lib`. The recorder creates its own dataset, and injects no faults.

```sh
system-tests/history record --endpoint https://w0:7400,https://w1:7400,... \
  --token-file config/admin.token --ca-certificate config/ca.pem \
  --clients 60 --rows 1000000 --duration-seconds 300 --output history.jsonl

sha256sum data/blobs/[0-9]* > w0-before.txt   # on the workers, at any times during and after the run

system-tests/history check history.jsonl --listing w*.txt --available 1799294615:1799294700
```

Inject faults after the recorder prints `clients started`, and end them when it prints `clients stopping`. It then waits
for the open calls and builds, and reads the final state. The check prints the cases of each property and exits with 1
unless all pass.

`--extended` adds five clients for the extended workload. With `--worker-file`, the workers also import a file that
each of them holds at the same path, within its `GNGTREE_IMPORT_SOURCES`:

```sh
gngtree generate /mnt/lab/rows.fbin --count 2000 --distribution skewed --seed 1     # --append-rows and --seed
system-tests/history record ... --extended --worker-file /mnt/lab/rows.fbin
```

| Option of `check` | Meaning |
|---|---|
| `--available START:END[:URL,...]` | Between these Unix seconds, each query must succeed on some endpoint, and each attempt on the listed ones. Repeatable. |
| `--listing FILE...` | Hashes for `IMMUTABLE_FILES`. Leave out files that you corrupted. |
| `--allow-damaged-files` | Every replica of some file was destroyed, so `verify` may fail before the final audit. |
| `--allow-failed-builds` | Input was destroyed, so a build may fail with an error. |

The checker regenerates the rows instead of storing them. It makes one pass over them for all answers, and one local
build per committed build, which needs temporary disk space for a copy of the rows.

A history is JSON Lines. The first line holds `format`, `format_version`, `dataset`, `dimension` and the kind of
workload. Every other line is one HTTP exchange: `client`, `call_id` (shared by the attempts of one request), `endpoint`, `invoked_micros`,
`completed_micros`, `request`, `status` (0 if no reply arrived), and `reply` or `transport_error`.

### Checking one large rebuild

`record-rebuild` works on a dataset from one unsorted `dataset generate` whose latest version was built without faults.
It submits that build once more, with concurrent and later duplicates of the submission, while 60 clients send up to 50
queries per second and three more read the progress. Five seconds after the commit it verifies the new version and ends.

```sh
system-tests/history record-rebuild --endpoint https://w0:7400,https://w1:7400,... \
  --token-file config/admin.token --ca-certificate config/ca.pem \
  --dataset prints --rows 2000000000 --distribution skewed --seed 1 --output rebuild.jsonl

system-tests/history check rebuild.jsonl --available 0:9999999999     # needs no cluster
```

Inject faults after the recorder prints `submitted build`; it also prints each phase. Killed workers may be endpoints
and may stay down. The recorder refuses at once if the row count or the values of the last row differ from the options.

| Difference from `record` | Reason |
|---|---|
| The digest's reference is the earlier build with the same rows, seed and leaf size. | A local build would need a copy of the rows. |
| `DURABLE_APPENDS` has no minimum, and one build is enough. Row counts are still checked. | Nothing is appended. |
| No query pages through all rows. | It would read the whole version. |
| Clients avoid an endpoint whose last exchange had no reply, until it answers a status read. | Timeouts would lower the load. |

Every answer is still compared with the checker's own scan, which regenerates the rows once on all cores.
With the default 200 probes it took 3.3 CPU seconds per million rows (measured on 60M rows, AMD EPYC), of which a quarter
does not depend on `--probes`. For 2B rows on 32 cores that extrapolates to 3.5 minutes.
