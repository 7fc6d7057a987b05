# K62: no restarted node could load a catalog above 64 MiB

**Found by** two independent model testers (review, stress).

**How it showed.** Running nodes kept answering, but a restarted one never became ready: the reply to `leader.sync` exceeded the size limit of a message.

**Cause.** An update carried the whole snapshot. The same assumption, that a snapshot is small, was in three more places: it was encoded on the
thread that applies the log and under the monitor of `CatalogLog`, it was decoded under the monitor of `CatalogReplica` on a carrier thread, and
overlapping gossip rounds each fetched one.

**Fix.**

- An update carries the first MiB of a snapshot, and the receiver pulls the rest from the leader or the peer (`SnapshotTransfer`). A node loads one
  snapshot at a time, and asks one peer at a time to encode one.
- `takeSnapshot` only captures the immutable catalog. `SnapshotWriter` encodes and writes it, and a later call reports it to Ratis, which then
  purges the log. The result also serves the nodes, so a restart rarely waits for an encoding.
- Encoding and decoding stream through zlib. The decoder interns strings: a file's name was held three times and a worker's once per replica, in each
  of a coordinator's two catalogs. A replica no longer keeps the snapshot that it received.
- The leader keeps 65,536 recent entries instead of 4,096, within the same 16 MiB, so that a node does not fall behind again while it loads.

**A million files.** Measured once each: three coordinators and two workers with heaps of 2,200 MiB, the default on 4 GiB, on 12 shared cores of a machine with a
load average of 60 to 220. A driver committed the commands of 100 imports of 10,000 labelled files, placed on 40 emulated workers. No rows were stored.

| Step | Result |
|---|---|
| The imports, with Raft snapshots of 56 and 113 MB | The slowest `AddChunks` took 0.52 s, and the leader never changed |
| Live heap | 1.2 to 1.7 GB on a coordinator, 0.8 to 0.9 GB on a worker. The full collections that measured it deposed the leader twice |
| The leader is killed | The next write was acknowledged after 2.6 s |
| A worker restarts | It answered after 188 s |
| A coordinator starts with an empty disk | It voted and answered after 133 s |
| All nodes restart | By the logs, a leader after 69 s and both workers up after 169 s. Every node then answered |

The last row is from the final code, with the emulated workers down. In the others snapshots were coded at the low priority of import sources, where the
encoder got a quarter of a core, so it now has its own work class. A decoding took 15 to 44 processor seconds. A restart at this size thus takes minutes.

**A million stored files.** A later run had real workers. Real imports of tiny files are too slow for this size, so a generator wrote a million labelled
files of one row, in one dataset, with `ChunkFile` and `LabelFile`. It applied the commands of 100 imports to the Raft snapshot of a stopped cluster, which grew to 129 MB.
Unchanged processes then started on those directories: three coordinators, and two workers that each stored all two million blobs, all with heaps of 2,200 MiB.
The data was on tmpfs, and they shared 16 cores of a 32-core machine with a load average of 110 to 190, so the times are far from the best. Queries went to a
small second dataset and were compared with a scan, and row 999,999 was read by id. No version of the million files was built. Each figure is one measurement.

| Step | Before the two fixes below | With them |
|---|---|---|
| All nodes restart | A write after 175 s; every node answered after 195 s | Not repeated with all three coordinators |
| The leader is killed | A write after 3.6 s | A write after 2.4 s |
| All nodes but one coordinator restart, so there is no leader | Not run | The coordinators answered after 195 s, the workers after 292 s |
| The third then starts with an empty disk | Not run | A write after 107 s; it voted after 267 s |
| A coordinator starts with an empty disk beside a running leader | **It ended after 71 s** | It answered and voted after 71 s |
| A build of 2.6M rows of 64 dimensions, with 24 clients that ask for a million hits and 16 that upload | **Both workers ended with `OutOfMemoryError`** | The build committed in two runs of two; most of the queries got 503 |

With a first set of generated files the live heap was 1.45 GB on a coordinator and 1.27 GB on a worker, where the manual said 0.8 GB. Of that, 0.4 GB is the index
of the worker's own files. Those files were hard links to one file, which the workers rightly found damaged, so the table is from a second set.

- `MemberWatchdog` took the decoding of the leader's snapshot for a hung disk, because no entry is applied meanwhile. That time no longer counts towards its 60 s.
  The member still counts as stalled while it decodes.
- The memory pools could take 7/8 of the heap beside a catalog of any size. Without the uploads the workers survived, with 20 and 24 full collections.
  `CatalogMemory` now charges an estimate, from the numbers of blobs and files, to the pool `catalog`. It charged 1.23 GB on these workers.

**What remains.** The catalog must fit the heap. Since [K748](K748-open-imports.md), imports are refused before it does not.
The other pools keep their guarantees, and the shard cache its own part, so a worker with 4 GiB has no slack at this size.
A leader that sent its snapshot held 1.8 to 1.9 GB, and full collections of 4 s cost it its term in two of three transfers. The manual gives the size per file, and advises more memory.

**Cost.** The Raft log is purged up to 0.5 s after a snapshot is written. Above 1/32 of the heap, the catalog displaces caches and concurrent requests. No format changes.

**Tests.** `SlowSnapshotTest`, `CatalogMemoryTest`, `LargeCatalogTest`, `RatisLogTest.commandsCommitWhileASnapshotIsEncoded` and `CatalogUpdateTest`.
