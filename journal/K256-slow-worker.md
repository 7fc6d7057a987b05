# K256: one slow disk or link set the pace of a build

**Found in** an availability test of release 0.4.0 with six one-core workers and 3M rows.

**Symptom.** One disk at 5 MB/s held a 5 s build for over 100 s, without a `waiting_reason`. Killing its worker ended the wait.

**Cause.** At most one in 12 nodes could count as slow, which is none of 11. The evidence was three lost races, of which pulls from a sorting source start none, and running calls ignored the mark.

| Option | Verdict |
|---|---|
| Allow one slow node after lost races | Not built: each race takes over 4 s, and a mistake costs a sixth of this cluster for two minutes ([stragglers](stragglers.md)) |
| Mark a worker whose calls are overdue | Not built: so are those of a sorting substitute, and of every builder that waits for the slow worker |
| Disk statistics in heartbeats | Not built: they miss a slow link |
| **An overdue call triggers a probe of that worker and a random second one** | Chosen. It is independent of the pipeline, and also detects the recovery |

`Scatter`, `TaskDispatcher` and `BlobReplicator` report to a `StragglerMonitor`, and replace a running call as soon as its worker counts as slow. A third worker runs the probe, so no bulk data passes the leader.

| Rebuild, s; measured on a shared machine, one figure per run | 0.4.0 | Round trip only | Final |
|---|--:|--:|--:|
| Slow disk, no queries; dead worker | over 100; 5 | 8; 4 | |
| At half of the query capacity: no fault | 4.8 | 5.3, 8.8 | 4.2, 6.2 |
| Worker killed during the build | | | 10.3 |
| Slow disk | | 6.8, **40.9**, 13.2 | 14.9, 11.0 |
| 20 Mbit/s link | 49.4 | 11.6 | 12.0 |
| Worker stopped half of the time, which the probe passes | 7.7 | 7.7 | |

**Two failures of the first version.**

- It compared only whole round trips. On busy cores it took about 10 s to mark the worker, and later cleared the mark by mistake, presumably because the reference was slow too. The worker now also times
  its disk alone, and a recovery needs a factor below 3 instead of 8.
- Queries ignored the mark once they had started, and 37% were refused with a slow disk. Probably its worker confirmed their progress while they held all admission slots. Searches now report overdue calls and are hedged
  as well, and no query failed in four runs. The p99 still reached 5 to 9 s in two of them.

**Limits.** The probe omits fsync, and a slow processor passes it. One healthy worker was marked for 5 s while other programs saturated the cores after a restart of all nodes. Nothing ran on separate machines.

**Tests.** Without the reports, `SlowWorkerTest`'s simulated builds take 15 to 58 s, and miss the limit of 10 s more than with a dead worker.
