# K31, the audit log's part: a change could take effect without an entry

**Found in** the project's own records.

**Symptom.** A node that was killed between the commit of a change and its reply left no trace of who had sent it.

**Cause.** The only entry was written after the operation, because it holds the outcome.

**Fix.** The node fsyncs an entry to `attempts.jsonl` before it runs a change. The outcome in `changes.jsonl` has the same `attempt_id`. A separate file keeps the promise that each line of `changes.jsonl` has a status, which existing readers rely on.

**What remains.** A full, failed or hung disk still cannot take the entry. Refusing changes then would also refuse the deletion that frees the disk, so the entry is dropped and counted, or delayed, as documented.

**Cost.** A second fsync per change. Chunk uploads have none.

**Test.** `MonitoringTest.writesAnAttemptToTheAuditLogBeforeTheChangeRuns`.
