# K894: a filter sends a zoned midnight as a date, also for a string attribute

**Open.** Found by reading, during the fix of [K890](K890-midnight-in-string-column.md).

**Symptom.** A string attribute stores midnight in New York as `2020-01-01T05:00:00Z`. A Python filter with the same timestamp compares it with `2020-01-01`, so a deletion misses the row.
By reading, a correction in either client and Java's `uploadColumns` store that date. Python refuses any other time of day there.

**Cause.** These calls convert a value without its column's type, and a date column needs the date.

**Not attempted.** The clients would have to read the schema before each such call, or the server to convert timestamps. Refusing a zoned midnight would break the filters on date columns.

**Workaround.** Pass the text in UTC.

**Test.** `test_zoned_midnight_in_a_filter_matches_its_string`, which is expected to fail.
