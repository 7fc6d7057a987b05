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

**What remains.** The catalog must fit the heap, and no import is refused on that account. The manual gives the size per file.

**Cost.** The Raft log is purged up to 0.5 s after a snapshot is written. No format changes.

**Tests.** `LargeCatalogTest`, `RatisLogTest.commandsCommitWhileASnapshotIsEncoded` and `CatalogUpdateTest`.
