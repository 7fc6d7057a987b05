# The independent check of release 0.5.0

A model that wrote none of the product's code listed the promises, recorded clients while nodes failed, and checked the records.
Its recorder and checker are Python programs outside this repository, and share no code with the product or its tests.

## Promises

| Promise | What the checker requires |
|---|---|
| P1, versions | A version keeps its row count and digest. No node returns to an older version or revision. A pinned version stays. No query fails on a healthy node during one fault |
| P2, the tree | `verify` passes, and a build has the live rows of its revision |
| P3, answers | Ids, float64 distances, labels, attributes, candidate lists and row reads equal a scan of the named version and revision, also with filters, batches and pages |
| P4, digests | Nights from row files have the digest of `local build`. After deletions, they have that of a first build of the restored export |
| P5, builds | Each key has one build, which commits. Progress never decreases |
| Freshness | `include_unindexed` and status reads have every acknowledged write, and `min_revision` holds. No read precedes a `complete` edit, or a write by over 125 s |
| Edits | A deletion, correction or `replace_by` applies once, to the matching rows, and reports their number |
| Erasure | Once `pending_row_count` is 0, no file of any node has a deleted vector or a deleted or corrected label. The same search finds all live ones |
| Export | An export has exactly the rows of its revision, and the restored dataset answers like it |
| Tokens | A revoked token is accepted nowhere, an active one everywhere, and neither outside its role and dataset |
| Recovery | A forced recovery from the leader's log loses nothing. After a restore, `recover-deletions --apply` brings back every deletion and correction since the backup |
| Earlier requests | Atomic and resumed imports, file removal, retention, rollback, cancellation, schedules, recreated datasets, `explain`, tree nodes and error codes |

## Method

Three coordinators and four or five workers run as processes, with a proxy between each pair. One workload sends the new requests over TLS, from 32 clients
to three datasets of 500 to 200,000 rows. Another sends the earlier requests. A fifth of the writes have a concurrent duplicate, and many attempts time out
after 4 or 20 ms. The checker replays the acknowledged writes in revision order. A power loss discards the writes and directory changes that no fsync followed.

## Findings before the last fixes

Six runs with 162,000 requests and 27 faults showed no wrong answer and no lost write, but these defects:

| Symptom | Cause | Outcome |
|---|---|---|
| After a forced recovery, a dataset answered 503 for good, and `recover-deletions` did not end that | A worker took the file of a new, uncommitted edit for a lost one | Fixed in `17647a9c` |
| 7 of about 8,000 reads got 503 on healthy nodes | A merge or compaction replaced an edit file during the request | Fixed in `3ad9ef17` |
| `recover-deletions --discard` retired all versions, although the recovery had lost nothing | It adopted the output of a compaction that was never committed | Fixed in `5f5b6018` |
| 4 filtered scans got 503 on healthy nodes | A compaction replaced a chunk during the scan | [K550](K550-scan-during-compaction.md) |

**Wrong guesses of the checker.** An edit that matches no row still takes a revision, and so does a recovery. A repeated `node add` seemed to fail, but the
removal before it had been refused. One erased label seemed to remain on a disk, but that search also found two labels that never existed, probably
across block checksums. With a longer prefix, no later run found one.

## The final code

`0c3cb6d5` is the only product change after `73753043`. It restores the backlog up to which a replica takes over a refused search. All figures are measured.
The first three runs shared their cores with the test suite, at a load average of up to 450, so they injected fewer faults than planned.

| Commit | Requests | Attempts | Builds | Faults | Violations |
|---|---|--:|--:|---|---|
| `73753043` | New | 20,017 | 40 | A partition of 145 s, a lost zone, a restored backup, and forced recoveries with `--discard` and `--apply` | K550 once |
| `73753043` | New | 30,666 | 49 | Power loss of one node and of all; a full, an empty and an old disk; corrupt files, deleted row files, a clock jump, changing leaders | K550 once, one closed connection |
| `73753043` | Earlier | 35,513 | 51 | A pause, a partition, a split, resets, an empty disk, two erased workers, a removed node, deleted index files, all coordinators killed, a forced recovery | None |
| `73753043` | New | 16,446 | 77 | Two kills, a pause, random pauses, all nodes killed | K550 once |
| `0c3cb6d5` | New | 11,368 | 84 | Two kills, a pause, a partition | K550 once, one closed connection |

**No answer was wrong, and no acknowledged write was lost.** The runs with the new requests compared 60,927 answers and 3,044 candidate lists with a scan, 46 digests with
`local build` and 24 with a restored export. None of 5,288 uses of a revoked token succeeded, and none of 34,090 erased vectors remained.

**Availability was violated six times.** Four scans met [K550](K550-scan-during-compaction.md). Two queries got a broken pipe within 3 ms, on a reused connection to a
healthy node, each shortly after that node had refused a token. That the refusal closed it is a guess. The recorder, unlike the clients, does not retry a query.

**Falsified histories.** The checkers rejected all 11 falsifications of the third run and all 18 of the fourth. In the first run they missed two of 18, which had changed
replies that are not compared: the duplicate of a dry run, and a row count between a restore and `recover-deletions`.

**Not covered on the final code:** five coordinators, drains, slow disks, one-way partitions, S3, and the two clients.

## Reproduction scripts

All 97 scripts of earlier bugs ran on `73753043`, and showed no regression.

| Outcome on `73753043` | Scripts |
|---|---|
| Passed at the first attempt | 87 |
| Passed at the second, with less load | 8. At first six could not set up their case or control in time, one timed out in an import of 10,000 files, and one was interrupted |
| Exceeded 20 minutes under load; its four remaining cases then passed separately | `power_local_commands` |
| Failed | `formats_known_k6_k10`, in the case of the known limit K6 |

Ten of those that passed were adapted to intended changes, and kept their assertions:

| Change | Scripts |
|---|---|
| A recovery needs `adopt` | `known_k235_restore_over_snapshot`, `operator_abandoned_forced_recovery`, `operator_k2_version_number_reuse`, `recovery_deletes_rows` |
| Voters change only by `node add` and `node remove` | `operator_deleted_coordinator_stays_voter`, `operator_stale_configuration_old_disk`, `operator_k16_crashes_at_bootstrap`. The last now kills the voter at the second one's first entry, since [K16's](README.md#bugs) trigger cannot arise |
| Imports need `--header=false` or `--allow-duplicates` | `formats_csv_two_separators`, `limits_s3_listing_loop` |
| The plan `build_on_each` is gone | `scale_replica_row_files`, which keeps only its other case |

## Changed tests

The changes of fault tests, checkers and promises since `c2bc9f69` are at least as strict, with these exceptions:

- `SmallHeapTest` allows 13 bytes per row in a scratch file, against 12 in 0.4.0. It now also asserts the rows per run.
- `IndexPatchTest` bounds a holder's reads of its own files with an allowance for the codebook file, which its first version lacked.
- The guarantees have a new limit, K520, for corrections after a restore.
