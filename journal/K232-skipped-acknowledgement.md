# K232: repeating an interrupted `--skip-imported` command did not acknowledge its import

**Found by** an independent model tester (clients). **Fixed.** A regression of K204, in no release. No row was lost or duplicated.

**Symptom.** After the repetition, a command that appended one of those files again, for example with other columns, was still refused.

**Cause.** The repetition skips the files, so it never derives the idempotency key that identifies the import.

**Fix.** A commit of catalog format 5 keeps `allow_duplicates`. If that is false, the file list gives the `unacknowledged_import_id`.
A successful `--skip-imported` command acknowledges each such import if it has the paths of all its present files.

**Rejected, without an attempt.** Acknowledging every import of a skipped file. If that import had no `--skip-imported`, its own repetition would then duplicate the rows.

**Cost.** One more request for the file list. An import that a cluster before 0.4.0 committed still needs the HTTP acknowledgement.

**Tests.** In `ConcurrentImportIT`: `repetitionWithSkipImportedAcknowledgesTheImport`, `skipImportedDoesNotAcknowledgeACommandWithoutThatOption` and `skipImportedAcknowledgesAnImportOnlyWithAllItsFiles`.
