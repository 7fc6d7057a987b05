# Catalog replicas, repair and placement

These choices were made by reasoning and calculation. The alternatives were not built.

## Every node replicates the catalog

Queries must work without coordinators, so every node needs versions and replica lists. At 2B rows the catalog lists
about 22,000 files.

| Option | Why not, or why |
|---|---|
| Send the whole catalog when it changes | Progress changes twice a second. About 600 KB (estimated) times 1,000 nodes would saturate a one-core leader |
| A separate, rarely changing view for workers | Two formats and two paths, and a commit still sends all of it |
| **Send the log entries, and apply them on every node** | One state machine. A commit of 3,200 shards is 74 KB compressed (measured on synthetic names) |

The replica lives in memory only. A restarted node must hear from a leader before it answers, so an old disk cannot
bring back an old catalog. The price is that such a node answers no query while there is no leader.

The simulation counted 19,340 messages and 16.6 MB at the leader per build with 1,000 workers, of which 15.9 MB were
catalog updates, including the end of the preceding import.

Two reuses of names were found in review, not by a test. A forced recovery could reuse a build id while workers held the
lost build's files; ids now skip to a new range. A recreated dataset restarted at version 1, so `min_version` could not
exclude a cut-off node that served its namesake; it now continues the numbering.

## The catalog states the goal, and workers converge

With imperative repair ("copy, then record"), a worker whose catalog lags can delete the fresh copy as garbage before it
is recorded. Instead the leader first lists the new replica. One loop per worker fetches what is listed and deletes what
is not, and the leader drops the old replica only after enough workers report the file at that revision. An empty disk,
an old disk, a corrupt file and draining then need no code of their own.

## Two copysets per worker

Calculated for 400 workers of which 20 lose their disks at once:

| Placement | Distinct triples | Chance of losing some file | Peers that share a dead worker's input |
|---|---|---|---|
| One copyset per worker | 134 | 1.4% | 2 |
| **Two** | 272 | 2.9% | 4 |
| Random, 8,000 files | 8,000 | 58% | about 100 |

With one copyset, each peer of a dead worker serves 50% more of the shuffle; with two, 25%. The overlap was not varied in
a measurement. A lost shard is rebuilt from the input, so only chunks count as a real loss. Substitutes for failed or slow
targets add further triples, which nothing merges back.

Workers are sorted by zone and name and cut into three strata, and a copyset takes one from each. Random triples were
rejected because about two of 267 would fall within some run of 20 neighbouring names.

## Failures: reports that counted a replica which did not exist

The leader drops a replica on the strength of the other workers' reports, and repairs only what a report lists as missing.
A review found three ways for a report to be wrong. The random simulation had found none: its disks never return `EIO`, and
the first needs a deletion that overlaps a check or a commit of the same file.

| Cause | Effect | Fix | Test |
|---|---|---|---|
| A check or a commit listed its file as intact after a concurrent deletion | If the file was placed there later, the worker confirmed it without fetching it, until the next read or scrub | `IntactFiles` lists a file only if it exists, under the lock that deletions take | `BlobStoreTest` |
| An I/O error ended the reconciliation before its report | A worker with a failed disk sent its last healthy report forever | The report no longer depends on listing or deleting | `FailedDiskTest` |
| A read-only disk has free space | The leader waited forever for the worker to fetch a damaged file again | While a file is missing, each pass creates an empty one, and reports no space if that fails | `FailedDiskTest` |

The empty file missed a disk that fails only writes, and one that hangs; [disk-failures](disk-failures.md) replaced it.

## The resulting rules

The catalog states where each file should be, and each worker makes its disk match: it fetches what is absent or damaged
and deletes what is no longer listed. Every read is checksummed, and a scrubber rereads all files. A marker file keeps
known damage across restarts.

- **Placement.** Each worker belongs to two copysets for input and four others for index files, so a lost worker's partitions go to about
  four peers and its queries to about eight. Copysets span zones and avoid neighbouring names. A write needs two
  zones, and repair adds the third.
- **Repair.** The leader lists a new replica when a worker has been silent for five minutes or is draining, or when a
  file lacks a zone. It chooses the worker with the fewest bytes in that zone, and drops the
  old replica only after three others have confirmed the file. Each replica is fetching, failed or confirmed, according to
  its worker's heartbeat and the revision that listed it. An index file or manifest that has lost every copy is rebuilt bit for
  bit, and a lost row file is refilled in the background.
- **Lost input.** A chunk that has lost every replica is reconstructed from row files.
  `cluster.repair` holds this logic.
- **Deletion.** An edit file lists the ids of one deletion. Workers mask them in every version, and builds skip them. Once no version has
  the rows, the leader has their chunks replaced. `cluster.{deletion,edit,erasure}` hold this logic.
- **Garbage collection.** A file is deleted only when a committed catalog shows that nothing refers to it. A file that
  was ever served is kept 60 s longer, which exceeds the query timeout. A file with rows is deleted only after the leader has
  found them in newer row files, or had their input checksummed and, if necessary, restored. A node that sees a restored or recovered catalog first marks the
  files that it lacks as orphaned.

file-formats.md has the byte layouts, and guarantees.md the promises and their tests.
