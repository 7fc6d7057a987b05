# Library review

## Problem

The code assumes things of Ratis, Netty, Jetty, the JDK and the file formats. Tests that were written with the same
assumptions cannot find a wrong one, so a developer who had written none of the code compared the two.

| Library | Compared with |
|---|---|
| Ratis 3.3.1, jHDF 0.13.0, JDK 25 | The source of that version |
| Netty 4.2.21 | The bytecode of `SslHandler` and `AbstractNioChannel`; no source jar was available |
| Jetty 12.1 | The Javadoc of `Request` in another 12.x version; no source jar was available |
| Hardwood 1.0.1, HDF5, Parquet, `.npy` | About 65 files with known rows from h5py (HDF5 1.14.6), pyarrow 25, pandas, Polars, DuckDB and NumPy |

## Mismatches

"Reproduced" means that the old code failed on a test or a file. The others were found by reading.

| Assumption | Actual behaviour | Effect | Correction | Evidence |
|---|---|---|---|---|
| Ratis' flush index covers only flushed entries | A truncation is queued, and the index keeps its old value until it runs. The entry cache changes at once. | A follower with a stalled disk acknowledged a retransmission that it held only in memory. A power loss then leaves a committed entry on too few disks. | `MessageGate` acknowledges no retransmission, installs no snapshot and starts no election while a write is pending | Reproduced: `MessageGateTest` |
| A new segment changes the directory listing | A truncation at the start of the open segment deletes it and creates it again under the same name. Ratis starts a segment in each term, so this is the usual truncation. | No directory fsync before the acknowledgement. POSIX then allows the old file to come back. | `DirectorySynchronizer` also compares the file key, and holds the file open so that the key cannot be reused | `DirectorySynchronizerTest` |
| jHDF finds the right chunk | Array indexes number chunks by the maximum shape; jHDF uses the current one | **Wrong rows without an error** for `libver="latest"` with a resizable second axis | Refused, with the `maxshape` to use | Reproduced: `AllFormatsTest` |
| jHDF verifies Fletcher-32 | It neither verifies nor removes the checksum, and a shuffle filter then counts it as an element | Damage is accepted; **wrong rows without an error** for shuffle and Fletcher-32 without compression | `Hdf5ChecksumFilter` | `AllFormatsTest` |
| HDF5 strings declare their encoding | h5py declares byte strings as ASCII, and jHDF replaces every other byte | Non-ASCII labels were stored damaged | `Hdf5Labels` decodes UTF-8 and refuses invalid text | Reproduced: `AllFormatsTest` |
| Empty Parquet row groups are unusual | `ParquetWriter` writes one for each empty batch | An ordinary file was refused | They are removed from Hardwood's list | Reproduced: `AllFormatsTest` |
| S3 throttles with 503 | Compatible services also use 429 | The import failed | Repeated like a 5xx | `S3ClientTest` |
| A renamed or fsynced file is durable | Not without an fsync of the contents and of the directory | A generated `.fbin`, a new audit file or the backup of a damaged Raft log could be lost in a power loss | The missing fsyncs | No test |
| A repeated `DELETE` is harmless | Not if the name was reused in between | The Python client could delete a new dataset | It sends an idempotency key | `test_connection.py` |

## Confirmed

| Area | Checked |
|---|---|
| Ratis | A flush precedes each segment roll. The term file is fsynced before its rename. A truncated segment that a power loss leaves too long is cut by its name. A failed log write reaches `notifyLogFailed`. |
| JDK files | Every channel read and write loops on a short count. The block size of the file store is the alignment of direct I/O. No file is mapped. A failed fsync of a blob discards the file. |
| Interrupts | They close a `FileChannel` for all threads. A node's pools never interrupt their threads, and `FileByteSource` reopens its file. |
| Netty | With auto-read off, `SslHandler` reads on only during the handshake or until it has delivered a record, so the receive budget holds under TLS. |
| Jetty | An idle timeout listener is not called during a read or a write, so stalled transfers time out and long operations do not. |
| Parquet | Version 1 and 2 pages, dictionary fallback, byte stream split, delta strings, large, fixed and legacy lists, float16, tensors and structs. Page checksums are verified. Brotli is refused. |
| HDF5 | User blocks, soft links, LZF, and the B-tree, fixed array, extensible array and single-chunk indexes |
| Text | 147 variants of CSV, JSON Lines and query files as spreadsheets and people write them. None was misread. Reordered columns give other vectors, as documented. |
| Traces | Perfetto was not available as a package, so `build trace` was compared with the source of its JSON importer and has not been opened in it. |

## Left as it is

- jHDF ignores a chunk's filter mask. Its LZF filter recognizes an uncompressed chunk by its size, which covers h5py.
- `ProcessHandle` is known to drop the arguments of a command line above one page on Linux, so `cluster stop` would miss a
  node with about 3 KB of `GNGTREE_JAVA_OPTIONS`. This was not reproduced.

## Certificates

Node certificates do not expire.

| Option | Why not |
|---|---|
| An expiry date | All certificates of `init` would expire in the same second, and a wrong clock, which the cluster otherwise tolerates, would disconnect a node |
| Automatic renewal | It needs the authority's key on the coordinators, where a leak is worse than that of a node's key |
| A revocation list | Three TLS stacks would have to read it: Netty, Ratis' gRPC and the clients |
| **No expiry, and `init --rotate-certificates`** | Chosen. It revokes everything, at the cost of one restart of the cluster. |

The earlier procedure, a second `init` with the same addresses, depended on repeating every addition and replacement in
order.
