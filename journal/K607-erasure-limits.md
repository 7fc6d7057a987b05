# K607: what a confirmed erasure does not cover

**Found in** the project's own records, by reading. **Fixed for omitted data directories** at feature level 2. File names remain.

## Omitted data directories

**Symptom.** `pending_row_count` reached 0 while a worker ran without a directory that had the rows.

**Cause.** A worker confirmed an erasure from a listing of its present directories. Nothing recorded the earlier ones.

**Fix.** Each directory has a random id, and the catalog keeps every id that a worker has registered. The worker's reply to the survey names those that it lacks, which blocks the confirmation.
`node remove-directory` declares one destroyed, as `node remove` does for all of a node. The worker cannot decide that, since an unmounted disk and a new one both look like an empty directory.

| Option | Result |
|---|---|
| A list in each directory | Works at level 1, but misses a worker whose only directory is replaced, which is the usual case |
| The catalog stores the omitted ids | A restarted worker can answer a survey before it has registered |
| **The catalog stores all ids, and the worker subtracts its own** | No such race |
| `node remove` and `node add` as the declaration | Needs no command, but drops the worker's other replicas and delays deletions by 132 s |
| A worker option as the declaration | Needs a second restart and an edited unit, and is not audited |
| The id in a JSON file | A worker with a full disk could not start after the upgrade. The id is the name of an empty file |

**Cost.** After the loss of a disk, also with `init --replace`, every erasure stays pending until the operator runs the command. That includes rows that were imported later. Deletions and queries do not wait.

**Limits.** Only directories that a worker has registered at level 2 are known, and a restore returns to the backup's list. A worker [registers a directory before it writes there](K1107-files-before-directory-registration.md).

**Tests.** `OmittedDirectoryTest`, and `ErasureLimitsIT.noOmittedDirectoryHasTheRow` on real processes. `erasureWaitsAtFeatureLevel1` is expected to fail.
If `ErasureMonitor` ignores the omitted directories, both level-2 cases of `OmittedDirectoryTest` fail, with 0 pending rows instead of 50.

## File names in the Raft log: an attempt

Ratis purges only closed segments of 1 MB, and the log keeps 64 entries and two snapshots for followers that lag. A prototype had the leader append 1 MiB of padding, 66 barriers and a request for a snapshot, twice, before each confirmation.
With one coordinator and a tiny catalog, that took 2.3 s, and the name was then in no Raft file. It was still in `audit/changes.jsonl`, in the same data directory.

The prototype was not merged. The last three points stem from reading:

- The operator could not rely on anything more than before, since the audit log has the name.
- Nothing confirms a follower's purge. A slow one takes one snapshot for both requests, and keeps the older. A repaired one has a copy of its log in the backup directory.
- Waiting for that confirmation would let a coordinator that is no voter block every erasure.
- Each purge makes every coordinator write the whole catalog twice, and sends it to any follower that is 64 entries behind.

**Wrong guess.** A search of the Raft directory for the name found nothing, because entries are compressed. `DeletionIT.erasedRowIsInNoFileOfTheCluster` had the same gap, and now inflates them.

**Test.** `ErasureLimitsIT.noRaftFileHasTheFileName` is expected to fail.

## Out of reach

| Remainder | Why |
|---|---|
| A file's name in audit logs and backups | The audit log exists to record who imported what. A backup has left the cluster |
| Exports and copies of directories | They have left the cluster |
| Freed disk blocks | Overwriting a file does not reach the old blocks on an SSD or a copy-on-write file system. Encrypt the volume |
