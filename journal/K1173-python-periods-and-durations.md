# K1173: Python stored periods and durations as counts

**Found by** an independent model tester (clients). It is a remainder of K1136.

**Symptom.** `import_rows` stored the Arrow period 2020-01-31 as 18292, and one second of `timedelta64[ns]` as 1000000000. A Polars `Duration("ns")` raised an error of Polars.

**Cause.** `to_pylist` of the extension type and `timedelta64.item` return integers. Every Polars type with nanoseconds counted as a timestamp.

**Fix.** All three raise `ValueError`, like the same values in a pandas series.

**Limit.** Arrow gives a period column the type int64 if pandas has not registered its extension type, and the column alone then has no trace of it.

**Test.** `test_attributes.py::test_period_or_duration_is_no_integer`, which failed before.
