# K24: a generation was retried for ever on nearly full disks

**Found by** the project's own records: `ImportSpaceTest` once hung.

**Causes.** The leader aborts an import only while too few workers have space for its next chunk. A generation that fails although enough have is therefore
repeated indefinitely. [import-space](import-space.md) lists the five causes that were removed first. The last was [K71](K71-full-workers.md): an
attempt gave up after five full workers, so only chance led it to those with space.

**Fix.** That of K71. An attempt now fails for lack of space only after every worker has refused, which is the condition under which the leader aborts it.

**Cost.** None beyond K71.

**Tests.** `FullWorkersTest.firstAttemptFindsTheThreeWorkersWithSpace` makes one attempt with 27 of 30 workers full.
`ImportSpaceTest.generationThatLosesItsSpaceIsAbortedAndNotRestarted` covers the abort.
