# K240: a drain briefly reports replicated files as under-replicated

**Found by** an independent model tester (core), on real processes. Release 0.3.0 has it too.

**Symptom.** With four healthy workers, `node drain` made `under_replicated_blob_count` 45 of 60 for about 2 s, although every file had three copies.

**Cause.** The catalog holds one `placementRevision` per file. A new replica raises it, so the existing replicas are unconfirmed too until their workers report that revision.

**Why it stayed open in 0.4.0.** The leader cannot tell the new replica from the old ones. Counting every replica that is not reported missing would show a repair as finished before its copy exists, and operators
wait for a count of 0 before they stop the next worker. The present error only makes them wait longer. A revision per replica would fix it, but changes the catalog's format, and was not attempted.

**Fix.** [Each replica has its own revision](replica-states.md).

**Test.** `StatusReportsTest.drainReportsNoUnderReplicatedFile`.
