# K894: a filter sends a zoned midnight as a date, also for a string attribute

Found by reading, during the fix of [K890](K890-midnight-in-string-column.md).

**Symptom.** A string attribute stores midnight in New York as `2020-01-01T05:00:00Z`. A Python filter with the same timestamp compares it with `2020-01-01`, so a deletion misses the row.
By reading, a correction in either client and Java's `uploadColumns` store that date. Python refuses any other time of day there.

**Cause.** These calls convert a value without its column's type, and a date column needs the date.

**Fix.** No call turns a timestamp with a zone into a date unless it knows that the column has dates.

- Python reads the dataset's schema if a filter or a correction has such a value, and converts it as an import would.
- Java's `Filter`, `ColumnValues` and `uploadColumns` have no schema. They send the text in UTC, which a date column refuses, as it did in 0.5.0. `Filter` used to send the local time with its offset, which matched no stored text either.

| Option | Verdict |
|---|---|
| Refuse a zoned midnight | Breaks the Python filters on date columns |
| The server parses text with an offset | A string column can hold that very text from a CSV file |
| A typed operand in the API | Nodes of 0.5.0 would refuse it during an upgrade |

**Cost.** One more request per Python call with a zoned timestamp.

**Tests.** `test_zoned_midnight_in_a_filter_matches_its_string`, `test_zoned_timestamp_follows_the_type_of_its_column` and `EqualValuesIT.zonedMidnightIsSentAsTheTextOfAStringColumn`.
