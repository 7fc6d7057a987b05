# K232: repeating an interrupted `--skip-imported` command does not acknowledge its import

**Found by** an independent model tester (clients). **Open.** A regression of K204, in no release. No row is lost or duplicated.

**Symptom.** After the repetition, a command that appends one of those files again, for example with other columns, is still refused.

**Cause.** The repetition skips the files, so it never derives the idempotency key that identifies the import.

**Rejected, without an attempt.** Acknowledging every import of a skipped file. A closed import does not record whether it had `--skip-imported`. If it had not, its own repetition would then duplicate the rows.

**Test.** `ConcurrentImportIT.repetitionWithSkipImportedAcknowledgesTheImport` is expected to fail.
