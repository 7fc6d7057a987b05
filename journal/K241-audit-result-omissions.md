# K241: the audit log did not say which version was verified

**Found by** an independent model tester (operator tools). **Fixed.**

**Symptom.** The entry of `verify` had no `result`, although its reply has a `version`. The `dataset` of a schedule and the `version` of a committed build were missing too.

**Cause.** `AuditEntry.Result.summarizeResult` did not read those fields.

**Fix.** It reads them. No other audited reply has such a field. **Cost.** A few bytes per entry.

**Test.** `AuditEntryTest`.
