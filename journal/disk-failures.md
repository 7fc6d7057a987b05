# Disk failures

## Problem

A worker's heartbeat does not touch its disk, so that a slow disk cannot delay it. Two faults therefore stayed hidden.
Scripted simulations with five workers showed both.

| Fault | Before |
|---|---|
| Files can be created, but every append or every fsync fails | The check created an empty file and passed. After 5 minutes the leader still waited for the worker to fetch its damaged replica again. |
| Every disk operation hangs | After 5 minutes its replicas still counted as intact. A build of 1,000 rows took about 7.5 minutes, because three steps each waited for the maximum hedging delay: with so few calls there is no median to compare with. |

I first took the second result for a build that never ends. The test had merely stopped after 5 minutes.

## Options

| Option | Verdict |
|---|---|
| Write and fsync one byte while a file is missing | Built first. It fixes the first fault only. |
| Time out the reconciliation pass | Not built. A pass may delete thousands of files, so a slow disk would look hung; and an idle pass calls only `statfs`, which need not reach the device. |
| Time out the operations that run anyway | Not built. An idle worker has none until its next scrub, and their durations depend on the data. |
| Exit, as a coordinator does when its log hangs | Not built. A stall of storage that all workers share would end them all, and a cluster on one machine has no supervisor. |
| **A periodic probe, and no heartbeats while it is overdue** | Chosen. The leader needs no new state: the worker is down, and is up again when the write returns. |

`DiskProbe` writes and fsyncs one byte every 5 s, with a timeout of 30 s. A failure makes the worker report no free
space, which now also holds while no file is missing. The costs are one small fsync per worker every 5 s, and a
short-lived `tmp-` file in `blobs/`. A worker without heartbeats also stops following the catalog, like one that is cut off.

## Results

`FailedDiskTest` has the two write faults, which failed before the change; `HungDiskTest` has the hang. 300 of 300 random
simulation seeds passed afterwards.

Measured once with real processes: five workers and a million rows on one busy machine, with one worker's ext4 file
system frozen by `fsfreeze`. All six builds had one digest, and the last passed `verify`.

| Build | Seconds | Workers down afterwards |
|---|--:|--:|
| Before the freeze, cold and warm | 9, 5 | 0 |
| Submitted right after the freeze | 29 | 0 |
| From 45 s after the freeze, twice | 5, 4 | 1 |
| After the thaw | 4 | 0 |

A device that hangs only on reads of some blocks passes the probe. Hedging then hides it, and nothing repairs those files.

## The resulting rules

Restart a stopped node with the command that started it. No step depends on how it stopped.

| Situation | What happens | What to do |
|---|---|---|
| A worker is down | Queries use the other replicas and builds use the other workers. After `repair_delay_seconds`, which a leader change does not restart, its replicas are recreated elsewhere. Imports and builds need one live worker per replica, so with only three workers they wait, and name the one that is down | Restart it |
| A worker's disk is empty, replaced or restored from a copy | The worker fetches what it lacks and deletes what is obsolete | Start it under the same name |
| A worker is gone for good | As for a worker that is down | `gngtree node remove NAME`, which starts the repair at once |
| A removed worker starts again | It is refused and exits. After its readmission, a file of which it holds the only readable copy is copied from it; it deletes its other files a minute later | `gngtree node add NAME`, then start it |
| A file is corrupt or truncated | The read fails its checksum, another replica serves it, and the file is fetched again | Nothing. Rebuilds read little of the older chunks, so they find deleted ones and the scrub finds damaged ones; `gngtree verify` finds all such files at once. Of a manifest it reads the three replicas, and the scrub finds the other nodes' copies |
| Every copy of a manifest is lost | A node that has it in memory writes it back. Otherwise that version gets 503 until the leader has recomputed it from the input | Nothing |
| A row file is lost or damaged | Queries and builds read those rows from the input chunks, which is slower, until the worker has refilled the file | Nothing |
| Every replica of an index file is lost | Queries that need it fail with 503 until it is rebuilt, bit for bit, from the input | Nothing |
| Every replica of an input chunk is unreachable | Queries that need its rows from a shard without a row file get 503. A build that needs it waits and says why | Bring one of the workers back |
| Every replica of an input chunk is lost | It is restored from the row files, and builds and drains continue | Nothing, unless `verify` or a build reports missing ids |
| A disk is full | The worker takes no new files and keeps serving. A build that does not fit waits and says why. If no replica of a chunk has the space to sort it, one moves to a worker that has | Add workers, delete a dataset or lower its retention |
| A write fails despite free space, as over a quota or a file size limit | Until 15 s after the last failure, `usable_disk_bytes` is at most the size that the file had reached, and repair chooses another worker | Raise the limit |
| A live worker cannot reach the other workers | After 20 s of failed fetches it logs a warning, and repair adds another worker, from another zone if possible. Repair tries six workers per file | Restore its connections |
| A disk fails reads or writes under a running worker | Each file that then fails a read or the next scrub is recreated elsewhere, and `node list` shows 0 `usable_disk_bytes` meanwhile | Stop the worker, replace the disk and start it under the same name |
| A worker's disk hangs, or fails only reads | Every 5 s a worker writes, fsyncs and reads one byte. While that is over 30 s late or the read fails, the worker sends no heartbeats and counts as down. Until then, steps that need its disk wait for their duplicates on other workers | The same, unless the disk recovers |
| A read of a file hangs | After 30 s the worker logs the file's name, refuses to read it, and counts as down until the read ends. Its other last replicas give 503 too once four files hang, or hung reads hold all disk or search threads | Stop the worker, move that file out of `blobs`, and start it |
| One write, fsync, rename, deletion, directory listing or free space query hangs | The same after 60 s. A write or fsync gets another second per MiB of its file. In a cluster of up to three workers, imports then get 503 and builds wait, even if nothing needs that file. With one worker, `verify` gets 503 too | Restart the worker |
| A minority of the coordinators is down | The rest elect a leader, and a running build resumes. If the rest restart too, only queries may continue | Restart them |
| A majority of the coordinators is down | Queries, scans, rows, tree nodes and `node status` continue on nodes that are running, while most workers are connected. Requests that need the leader get 503, as do queries sent to a node that has since restarted | Restart them |
