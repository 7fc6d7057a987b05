# K895: a timestamp without a zone got another text than in 0.5.0

**Found by** an independent model tester of this release's import fixes, as a lead. It was a regression from [K710](K710-dates-as-strings.md), and was never released.

**Symptom.** In a string attribute, 0.5.0 stored `2020-01-01T12:00:00Z`, and the new readers `2020-01-01T12:00:00`. After an upgrade, a deletion by that value would match only the old or the new rows.

**Cause.** K710 dropped the `Z`, since the file states no zone. That is more accurate, but the import contract does not ask for it, and stored rows cannot follow.

**Fix.** Java and Python write such a timestamp as 0.5.0's readers did.

**Cost.** The text claims UTC for a local time.

**Tests.** `AttributeValuesTest.parquetTimestampIsJudgedInItsOwnZone` and `test_timestamps_as_strings_equal_those_of_the_command`, which had expected the other spelling.
