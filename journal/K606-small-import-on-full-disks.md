# K606: on full disks, some imports got 503 until their client gave up

**Fixed** at feature level 2. Found in the project's own records ([import-space](import-space.md)).

**Symptom.** An import below 1 MiB, or one whose first label file did not fit, was neither stored nor aborted. A new import on completely full disks got 503 too, never 409.

**Cause.** The leader estimates an import's next file from the catalog, which has no size for a file that was never stored. It exempted small imports, for which the estimate of a whole chunk is too high.

**Fix.** A worker that fails to store or replicate a file of an import reports its size (`ImportWrites`). If such reports span 45 s in which the heartbeats leave no room for that file, the leader aborts the import.
It first aborts the large imports, one at a time as before, since that can make room. After 45 s without room for 1 MiB, a new import gets 409 `insufficient_space`, which needs no feature level.

| Option | Verdict |
|---|---|
| Drop the exemption | Aborts idle small imports whose last chunk would fit, and still misses labels |
| The 30 s of large imports | Their abort frees space, and that of a small one does not. It should therefore outlast a short fault, but end within the clients' minute of retries |
| 90 s | The first fix. It took the clients' request timeout of two minutes for their retry timeout, and so did its tests. Every client with the defaults gave up before the answer |
| Longer retries | Every command would wait longer for a cluster that is down, and released clients would still miss the answer |
| A single report | One that arrives after the chunk was stored elsewhere could abort a complete import later |

**Cost.** One call to the leader per failed write. A failed disk reports 0 bytes like a full one, so on three workers it ends small imports after 45 s too. A leader change restarts the time.

**Tests.** In `ImportSpaceTest`, `smallImportIsAbortedBeforeItsClientStopsRetrying`, `smallGenerationIsAbortedBeforeItsClientStopsRetrying` and `importIsAbortedIfItsFirstLabelFileDoesNotFit` failed before the fix.
They failed again with 90 s once their bound was one minute. `smallImportSurvivesDisksThatAreFullForFortySeconds` guards the other side. Its fault lasted a minute before, which no answer within a minute can allow.
