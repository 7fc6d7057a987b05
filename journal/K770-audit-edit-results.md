# K770: the audit log could not tell a correction from its dry run

**Found by** an independent tester (a lab's use).

**Symptom.** The entries of a correction and of its dry run differed only in their time and attempt id. A commit with `replace_by` that deleted 7 rows looked like one that deleted none.

**Cause.** `AuditEntry.Result` had no case for `Update`, and ignored the `deletedRowCount` of a commit. No result had the revision, although edits change the answers of a version.

**Fix.** Deletions and corrections share one summary, with `revision` and `dry_run`. A commit has `deleted_row_count`, and searches and candidate lists have the `revision`.
Fields are only added, so `format_version` stays 1. The entry of a single row read still has no result.

**Cost.** About 15 bytes for each entry of a search.

**Tests.** `AuditEntryTest.distinguishesAnEditFromItsDryRun`, `recordsTheRowsThatACommitHasReplaced` and `recordsTheRevisionOfASearch`, which fail without the fix.
