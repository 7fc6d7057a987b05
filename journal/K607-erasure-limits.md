# K607: what a confirmed erasure does not cover

**Found in** the project's own records, by reading. **Open.** `pending_row_count` of 0 means that no directory in use has a deleted row's values. These remain:

| Remainder | Why |
|---|---|
| A file's name in the Raft log | Ratis purges whole closed segments of 1 MB, and the log keeps 64 entries and two snapshots for followers that lag. A purge on demand would need padding entries, two snapshots and a confirmation by each coordinator per erasure. It was not built, because the name would stay in the audit log |
| A file's name in audit logs and backups | The audit log exists to record who imported what. A backup has left the cluster |
| Rows in an omitted data directory | The worker cannot tell a destroyed disk from an unmounted one. Blocking on it would block every later erasure after each failed disk, until a new command declares it destroyed |
| Exports and copies of directories | They have left the cluster |
| Freed disk blocks | Overwriting a file does not reach the old blocks on an SSD or a copy-on-write file system. Encrypt the volume |

**Wrong guess.** A search of the Raft directory for the name found nothing, because entries are compressed. `DeletionIT.erasedRowIsInNoFileOfTheCluster` had the same gap, and now inflates them.

**Tests.** In `ErasureLimitsIT`, on real processes, `noRaftFileHasTheFileName` and `noOmittedDirectoryHasTheRow` are expected to fail.
