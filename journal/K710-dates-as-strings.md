# K710: zoned and non-ISO dates became strings

**Found by** an independent model tester (a laboratory's workflow).

**Symptom.** Midnight in Berlin was stored from Parquet as the string `2019-12-31T23:00:00Z`, and `25/12/2019` as that string. The filter
`{"gte": "2020-01-01"}` then compared text, and selected wrong rows. Python accepted midnight in Berlin, but refused it in UTC.

**Cause.** Only midnight in UTC and ISO text counted as dates, and anything else fell back to a string. Python compared `timetz()` with a time without a zone.

**Fix.** If all sampled values with a digit have the form of a date, the column is a date column. It then refuses each value that is not exactly one day, with its row,
the cause and the advice `:string`. So one rule covers inference and later files. `DateTexts` has the forms:

| Form | Result |
|---|---|
| The year first, dots, or an English month name; without a time or at midnight | That date |
| Slashes or dashes with the year last | Refused, even if the day exceeds 12, since the next file may not show the order |
| A year of two digits, or another time of day | Refused |

Parquet stores zoned timestamps in UTC. The zone is read from the footer's Arrow schema, with the library `arrow-format`. Spark's INT96 timestamps count as UTC.

**Options.**

- pandas' own metadata has the zone as JSON, but Polars and Arrow do not write it. Without the zone, 19:00 in New York is the next day's date.
- Requiring that all values have the form left a column of dates with one `unknown` a string, which that filter matches.
- Refusing a column in which any value has the form would refuse versions such as `1.2.10` beside `1.2.3`.

**Cost.** A first import of such a column needs `:string`, which Python now accepts too. Python infers `date` for date text, as the command does.
Two libraries add 230 kB. A string column that 0.5.0 inferred stays one.

**Tests.** `AttributeValuesTest`: `textIsADateOrIsRefusedUntilItIsDeclaredAString` with `date-cases.txt`, and `parquetTimestampIsJudgedInItsOwnZone`. `test_attributes.py` reads the same cases.
