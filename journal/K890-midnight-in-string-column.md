# K890: a string attribute stored a zoned midnight as a date

**Found by** an independent model tester of this release's import fixes. It was a regression from [K710](K710-dates-as-strings.md), and was never released.

**Symptom.** Of hourly timestamps in New York, declared `:string`, that of 05:00 UTC was stored as `2020-01-01` among texts such as `2020-01-01T04:00:00Z`.
A deletion of the rows before 04:00 removed it. A Parquet column with the zone `EST` was refused.

**Cause.** Both conversions turned a local midnight into a date before they looked at the column's type. `ArrowTimeZones` called `ZoneId.of` without `SHORT_IDS`.

**Fix.** A string column stores every timestamp with a zone in UTC, in Java and Python. The short zone names are accepted.

| Option | Verdict |
|---|---|
| Keep the date for a midnight in UTC, as 0.5.0 did | A filter from `2020-01-02T00:00:00Z` misses that row, and one instant has two texts |
| Also write a midnight without a zone as a timestamp | pandas keeps dates as such timestamps, and writes them to CSV as dates, so the formats would differ. The date sorts before its day's other texts, which is right |
| **Only timestamps with a zone** | Chosen |

**Cost.** A midnight in UTC from a file, and a zoned one from Python, have other texts than in 0.5.0. A filter, a correction and Java's `uploadColumns` do not know the column's type, and at first still sent a midnight as a date ([K894](K894-midnight-in-a-filter.md)).

**Tests.** `AttributeValuesTest.stringColumnKeepsTheInstantOfAZonedMidnight` and `parquetZoneCanHaveAShortName`, and `test_timestamps_as_strings_equal_those_of_the_command`, which had expected the date.
