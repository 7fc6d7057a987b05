# K33: races in six tests

**Found by** CI, which failed once in `ImportIT.failedImportResumesWithoutDuplicates`; an independent model reviewer found the others by reading.

| Test | Race | Change |
|---|---|---|
| `ImportIT.failedImportResumesWithoutDuplicates` | The injected error could cancel all 16 uploads before one was stored, in 1 of 25 of the reviewer's runs. Another test's open import triggered it too early | The interceptor waits for a stored chunk of its own dataset |
| `ScatterTest` | A defect of the product | See [K42](K42-hedged-call-failure.md) |
| `DigestIT.isSameIfWorkerOrLeaderIsKilled` | The build could commit between two polls, or have no task left at the kill | It submits builds until one is seen before its `commit` phase |
| `HistoryScriptIT.recordsAndChecksRebuildThatLosesWorker` | The build could commit before the kill | It repeats the recording until the kill comes first. Every recording must pass the checker |
| `SlowClientTest`, the stalled uploader | The lag starts at the server's first read, so a single refusal could come too early | It repeats the refused upload for up to 5 s. Without that limit it missed a planted lag of 10 s |
| `PortConflictIT` | It had to bind a port before a starting JVM did | The JVMs wait at their start (`-XX:+PauseAtStartup`) until the port is taken |
| `StoredReleaseIT`, the local conversion | It also passed if the kill came after the conversion | It repeats the kill until a shard file remains |

No race was reproduced here, so the changes rest on the reviewer's runs and on reading. They cost nothing in the product.
