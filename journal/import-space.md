# Disk space of imports

## Problem

Release 0.1.0 opened any import: a request for 20 billion rows of dimension 64 (5 TB) succeeded on a disk with 70 GB.
The import then filled the disks, every upload of every dataset got 503, and the chunks stayed for six hours because the
command leaves a failed import open for resumption. Nothing listed the open imports.

## Admission

| Option | Result |
|---|---|
| Ask every worker at each admission | Fresh figures, but 1,000 calls per import, and a hung worker delays it. Not built |
| Check in the state machine, with the capacity as a field of the command | Atomic, but the catalog has no clock, so an interrupted import would keep its whole reservation for six hours. Not built |
| **Check on the leader, one admission at a time, from heartbeats** | Chosen. Only the expected row count is stored; a new leader counts every import as active again |

Summing the free space was wrong in three ways:

- Replicas need distinct workers. Four disks of 6 MB and one of 100 GB hold 12 MB with three replicas, not 33 GB. The
  capacity is the minimum, over k below the replica count R, of the space outside the k largest disks divided by R - k.
- The workers of a loopback cluster each report the same file system. Heartbeats now carry its device number. Containers
  with different addresses on one disk are still counted separately.
- A heartbeat lags. The first version admitted 6 MB where 4 MB were available, in `ImportSpaceTest`: 5 MB of another
  import had just left its reservation and had not yet reached a report. Files placed after the oldest report's revision
  now count as used. If only they decide, the request waits for new reports.

The refusal is 409, because clients retry 503 for two minutes. If fewer workers than replicas have any space, it stays
503: that is an outage, such as a failed disk, and no smaller request would succeed.

## Freeing space

Estimates fail for labels, for an expected count of 0, and when another program takes the space. The leader therefore
also aborts an import whose next chunk has had no room for 30 s. It aborts one at a time, first one that exceeded its
expected count, so that an honest import survives. Silent workers count as having room.

Evicting an idle resumable import in favour of a new one was rejected, since its owner was promised six hours. It loses
only its reservation. Imports with a random key cannot be resumed by anyone, so the clients declare that and send
keepalives. A short timeout without keepalives would have ended a `DatasetImport` that is fed slowly.

## The false shortage of the demo

"Workers report 0" had two causes: the first heartbeat could precede the first measurement, and a new leader counted a
missing heartbeat as no space. `BuildQueueTest` reproduces each.

## Imports that never ended

`ImportSpaceTest` once hung, because the simulated client retries 503 for ever. Seven new cases failed before these changes.

| Cause | Change |
|---|---|
| A generation recorded its chunks only in groups of 256 or at its end. The leader saw it hold nothing, and each repetition wrote everything again | It records them after a failure too, and reserved bytes count towards the 1 MiB |
| A repetition chose the worker's other copyset, so a chunk had up to five copies | The copyset depends on the import and the chunk index |
| A generation restarted after any abort by the leader | Only after one for idleness |
| The next chunk was estimated without checksums, labels and zones | All three count |
| Repetitions tried the same four or five full workers | Substitutes are random |

The simulated disk also kept the space of a file that a rename replaced, so repetitions filled it faster than a real one.
An import below 1 MiB, or one whose first label file does not fit, needed [reports of the failed writes](K606-small-import-on-full-disks.md).

## The resulting rules

| Data | Cluster total, relative to the raw float32 input at 64 dimensions |
|---|---|
| Input | 3.0 |
| Each retained version, and the one being built | 0.66 for the index files, 1.0 for the row files and 0.25 for the cell files; plan for 2.0 |
| Scratch files during a build | 0.9 on `skewed`; plan for 1.05 |

A worker leaves 128 MiB of its disk unused, or 1/16 of a heap below 2 GiB. Workers with the same host and file system count its space once. One with less than that much
again is given new chunks and tasks only if fewer than three workers have more.

An import is refused at its start, with 409 `insufficient_space`, unless all its replicas fit on the reachable workers
beside the missing rows of other imports. That check leaves out the index, zones, and labels until some are stored.
If fewer workers than replicas have 1 MiB each, as after disk failures, no import can succeed, and the reply is a retryable 503.
`gngtree import list` shows the open imports, and `gngtree import abort ID` frees one within seconds.

| An open import | Result |
|---|---|
| Of `dataset import` or the HTTP API, idle for 2 minutes | Keeps its chunks and loses its reservation. Resuming it checks the space again |
| The same, idle for 6 hours | Aborted |
| Of `dataset generate`, `DatasetImport` or Python, whose process has ended | Aborted after 2 minutes |
| Holds or reserves at least 1 MiB, and full disks leave no room for the replicas or zones of its next chunk or labels for 30 s | Aborted: first one that exceeds its expected row count, then the newest |

A leader change restarts these times.
