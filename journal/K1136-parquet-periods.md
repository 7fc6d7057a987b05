# K1136: periods and durations in Parquet became integers

**Found by** an independent model tester (clients), as a lead.

**Symptom.** A pandas `Period` of 2020-01-31 was stored as the integer 18292, without a message. A `Timedelta` became a count of the unit that its file happened to have.

**Cause.** Parquet has no type for either. Only the Arrow schema in the footer tells them from integers, and the reader took only time zones from it.

**Fix.** Such a label or attribute column is refused. Converting a period was rejected, since only one of a day is a date. Coordinates are read as before.

**Cost.** A damaged Arrow schema now also refuses a file with a numeric label or attribute.

**Test.** `AttributeValuesTest.parquetPeriodOrDurationIsNoInteger`, which failed before.
