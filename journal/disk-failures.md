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
