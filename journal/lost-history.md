# A catalog that loses commands

## The problem

An independent check of `39a8e95` made the coordinators lose an import and a build, imported as many other rows, and built
again. The new build got the lost build's id. Workers still had its workspace, keyed by that id, and returned its shards
and its input checksum. The commit compared those two stale values with each other, passed, and 38 of 48 queries were
wrong with status 200.

[coordinator-rejoin.md](coordinator-rejoin.md) closes the ways in which consensus lost those commands. It cannot close
the case in which every coordinator is restored from one backup, so the layers above must not trust it.

## Naming outputs

| Option | Result |
|---|---|
| Random build ids | Rejected: users type and sort them. |
| Key only the workspaces by a hash of the input | Not enough. A store counts a file as present by name and size, so repair could adopt a stale shard of equal size, and a paused task of the lost build could overwrite a new file. |
| Compare the file's CRC32C at every open | Reads the whole file at each restart, and still lets two tasks race for one name. |
| **A hash of the input in the workspace key, every file name and every search request** | Chosen. The name is also the file's instance id, which salts every checksum in it. A search request grows by 8 bytes. |

The hash covers the chunks' content hashes, ids and row counts, and every parameter that changes a task's output. The
leader computes it and records it in `StartBuild`, so that a log entry of 0.1.0 still replays to the names without one.

## Checking the commit

The first plan was a new checksum field per chunk, which would have left released data unprotected. That was unnecessary:
a chunk's name has always ended in the row checksum of its rows, numbered from 0. The manifest's checksum uses the
dataset's ids, and one cannot be derived from the other. The sort therefore computes both from one hash per row, which adds
one SplitMix64 step per row. Each chunk's sum is multiplied by an odd hash of its first id, so exchanged chunks differ too.
`verify` makes the same comparison.

## Detecting the loss

| Option | Result |
|---|---|
| Compare revisions | Misses a restored log that has grown past the node's revision. |
| Compare (term, revision), as Raft does | A restored group elects leaders of the same terms again. |
| Keep the history hash of every revision | Grows without bound. The leader keeps 4,096, in memory. |
| **A random id per elected leader, and the first revision of the last 1,024 leaders in the catalog** | Chosen. One leader appends one sequence, so (leader id, revision) identifies a history. |

A node refuses a catalog that lacks its position. That alone was not enough: a restarted node without evidence would follow
the stale leader, and garbage collection would delete the lost files once their ids were reused. So the leader itself stops at
the first heartbeat that proves a loss, after a read barrier has excluded that it is merely deposed.

The position survives restarts in the name of an empty file. A synchronous write before each update was rejected, because
a hung disk would then freeze the node's catalog, and a worker with a failed disk must still report it. The write starts
when the update is applied, at most twice a second. A rename needs no free space and cannot be torn.

## Commands that overtook the heartbeat

An independent check of `835d8b6` submitted a build to a running worker while restored coordinators started. Ten times of ten
the reply was 202 with another build's status. Only heartbeats carried the applied position, and the command arrived first. The
worker then compared revision numbers, found that it had "reached" the command's, and read the id from the lost history.

| Step | What it closes (`LostHistoryTest`; each case failed at `835d8b6`) |
|---|---|
| One envelope, `LeaderRequest`, for all eight methods of the leader. `callLeader` accepts no other type, so a new method cannot omit it | Commands and status reads through a node that has the evidence |
| A leader whose process has never followed another holds all calls until every member has called, or for a heartbeat interval plus 2 s | The same requests through a restored coordinator, whose marker is as old as its log. Five of seven kinds succeeded there |
| A command's result names its position, not only its revision | After a forced recovery, a worker read the result from the abandoned history until its next heartbeat |

[K1](K1-old-coordinator-copies.md) later made writes wait for half of the workers, however long that takes.

Holding calls after every election was rejected: the previous leader is usually dead, so each failover would take the full 3 s.

## Maintenance that waited for builds

Repair, draining and scrubbing all yielded while a build was running, so a queue that never emptied starved them
(`BusyQueueTest`). Repair starts only after five minutes of silence or an operator's command and copies two files at a
time, so it no longer yields. A scrub pass yields for one scrub interval at most. The cost of repair to a concurrent build is not
measured.
