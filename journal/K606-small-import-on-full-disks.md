# K606: on full disks, some imports got 503 until their client gave up

**Fixed** at feature level 2. Found in the project's own records ([import-space](import-space.md)).

**Symptom.** An import below 1 MiB, or one whose first label file did not fit, was neither stored nor aborted. A new import on completely full disks got 503 too, never 409.

**Cause.** The leader estimates an import's next file from the catalog, which has no size for a file that was never stored. It exempted small imports, for which the estimate of a whole chunk is too high.

**Fix.** A worker that fails to store or replicate a file of an import reports its size (`ImportWrites`). If such reports span 90 s in which the heartbeats leave no room for that file, the leader aborts the import.
It first aborts the large imports, one at a time as before, since that can make room. After 90 s without room for 1 MiB, a new import gets 409 `insufficient_space`, which needs no feature level.

| Option | Verdict |
|---|---|
| Drop the exemption | Aborts idle small imports whose last chunk would fit, and still misses labels |
| The 30 s of large imports | Their abort frees space, and that of a small one does not. It should therefore outlast a short fault, but end within the clients' two minutes of retries |
| A single report | One that arrives after the chunk was stored elsewhere could abort a complete import later |

**Cost.** One call to the leader per failed write. A failed disk reports 0 bytes like a full one, so on three workers it ends small imports after 90 s too. A leader change restarts the time.

**Tests.** In `ImportSpaceTest`, `smallImportIsAbortedBeforeItsClientStopsRetrying`, `smallGenerationIsAbortedBeforeItsClientStopsRetrying` and `importIsAbortedIfItsFirstLabelFileDoesNotFit` failed before the fix.
`smallImportSurvivesDisksThatAreFullForAMinute` guards the other side.

## What remains

**The "two minutes" above were wrong.** That is the clients' request timeout. They retry for one minute, so with the defaults they report the 503, and only a repetition gets the final answer.

A timeout of 45 s was built, and passed those three tests with a bound of one minute. It was reverted, because the import would no longer survive the full minute of the fault test. Longer retries would delay
every command on a cluster that is down. `smallImportIsAbortedWithinTheDefaultRetryTimeout` is expected to fail.
