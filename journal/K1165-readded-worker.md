# K1165: after a restore, an erasure was confirmed without a worker that had returned since the backup

**Found by** an independent model tester (operator). A remainder of [K1062](K1062-erasure-omits-added-worker.md). **Fixed at feature level 2.**

**Symptom.** Two workers were removed before the backup, and returned after it, by `node add` and by `init --replace`. Both were down at the restore.
`pending_row_count` reached 0, although they had 7 and 3 files with the person's name.

**Cause.** Workers recorded only the names that their `cluster.json` lacked, and it had both. A record would not have helped with `node add` either: that keeps the generation,
so the restored catalog's revocation covered the record, although it was the older of the two.

**Fix.** One rule: a worker that was seen as a member is awaited until a removal that is later than that sighting. The catalog keeps the epoch and revision of each name's last removal.
Workers also record every member that has been removed before, with the position of that removal. `node remove` accepts such a worker: it repeats the lost readmission, registers the worker
and removes it. A restore raises the epoch, so that removal is later than every record.

| Option | Verdict |
|---|---|
| Compare `cluster.json` by name and generation | Misses `node add`. Also records each replacement of a member, which then needs two removals after a restore |
| Await the revoked workers of `cluster.json` | Awaits those that stayed removed, and no removal ends the wait |
| Let every record outrank the revocation | Cannot tell the operator's new removal from the restored one |
| Count the removals of a name | The lost history can be several counts ahead, and each needs a `node remove` |
| **Epoch and revision of the removal** | One removal ends the wait, and a record that precedes the backup's removal is ignored |

The first four rows were judged by reading.

**Cost.** At level 2: one catalog field, a changed reply of `members.unknown-workers`, and one small file on each worker for each returned worker. Returned workers now count among the missing ones
of [K723](K723-late-workers.md). So the tester's unchanged script stops early, with a 503 for the deletion: its three stopped workers can hold all replicas of a lost edit.
With the third, newly added worker removed before the deletion, the erasure stayed pending for 170 s and named both workers; it was confirmed 3 s after their `node remove`.

**Open at level 1.** A node of 0.5.0 cannot be asked for records, and a removal must give the same catalog as there, so it has no position. What remains is the leader's `cluster.json` and the restored
catalog, and after `node add` both equal those of a cluster whose worker stayed removed. `init --replace` is covered there if the leader has the current file. The first limit of K1062 applies at both levels.

**Tests.** `ReaddedWorkerRestoreTest`. Four cases fail without the fix, and four guard against a needless wait. `erasureWaitsForTheReaddedWorkerAtFeatureLevel1` is expected to fail.
