# K150: a generation that was refused at its commit left its import open

**Found by** an independent model tester (mutations), in the fix of [K113](K113-retry-regressions.md). It was in no release.

**Symptom.** No test failed without the part of that fix that permits a new import after the abort, because the abort never ran. The import kept its chunks until it expired. By the
code, a concurrent attempt of the refused request could still commit it.

**Cause.** The catalog rejects the command that records a refusal with that refusal, so submitting it always throws. The abort was the next statement.

**Fix.** `DatasetGenerator` takes a definite rejection as the confirmation, and then aborts the import.

**Cost.** One more log entry for each such refusal.

**Test.** `RepeatedRequestTest.generationThatWasRefusedAtItsCommitSucceedsOnlyAsANewRequest` now requires that no import stays open.
