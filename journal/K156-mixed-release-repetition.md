# K156: a repetition by a command of another release duplicates rows (open)

**Found by** an independent model tester (connectors).

**Symptom.** The reply to a commit was lost. A 0.4.0 command that repeated a 0.3.0 one on a 0.3.0 cluster appended the rows again, as did a 0.3.0 command after a 0.4.0 one.

**Cause.** [K151](K151-resumed-old-chunks.md) changed the idempotency key, and 0.3.0 neither sends nor reads the list of unacknowledged imports. That fix stays, because the wrong rows that it prevents are harder to notice.

**Fix to try.** Use the old key first, and the new one only if the import has chunks of an older reader.

**Test.** None yet.
