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

Four runs with 148,000 requests showed no wrong answer and no lost write, but these defects:

| Symptom | Cause | Outcome |
|---|---|---|
| After a forced recovery, a dataset answered 503 for good, and `recover-deletions` did not end that | A worker took the file of a new, uncommitted edit for a lost one | Fixed in `17647a9c` |
| 7 of about 8,000 reads got 503 on healthy nodes | A merge or compaction replaced an edit file during the request | Fixed in `3ad9ef17` |
| `recover-deletions --discard` retired all versions, although the recovery had lost nothing | It adopted the output of a compaction that was never committed | Open |
| 4 filtered scans got 503 on healthy nodes | A compaction replaced a chunk during the scan | [K550](K550-scan-during-compaction.md) |
| One of 24,023 erased labels was still on a disk | Unknown | Open |

**Wrong guesses of the checker.** An edit that matches no row still takes a revision, and so does a recovery. A repeated `node add` seemed to fail, but the
removal before it had been refused.

## The final code

Not checked yet.
