# K765: the filter of a row read outlasted the erasure in the audit log

**Found by** two independent testers (access, and a lab's use).

**Symptom.** After `GET /v1/datasets/NAME/rows/ID?filter=...` and the erasure of that row, `audit/queries.jsonl` still had the person and the label, with status 200.

**Cause.** `RequestMonitor` logged every accepted query parameter. The other routes take a filter in the body, which is never logged.

**Fix.** The entry omits `filter`. Its SHA-256 was rejected, because a person's number can be guessed. No other parameter of a route holds a column value, apart from the
file names that docs/deletion.md excepts. Entries that 0.5.0 has written stay. The same report found a digest of the filter in the catalog, which is
[K870](K870-filter-digest.md) .

**Cost.** The log no longer shows that a row read had a filter.

**Test.** `MonitoringTest.omitsTheFilterOfARowReadFromTheAuditLog`, which fails without the fix.
