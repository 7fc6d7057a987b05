# K1139: a bound at midnight without a zone misplaced the rows of that instant

**Found by** an independent model tester (clients), as a lead, and confirmed on a cluster. It is a remainder of [K1090](K1090-timestamp-bounds.md).

**Symptom.** A string attribute held `2020-01-31T00:00:00Z`. With Python's `datetime(2020, 1, 31)` as the bound, a deletion with `gt` selected the row, and one with `lte` did not.

**Cause.** The text of a midnight without a zone is its date. The filter parser knew that for stored values, but compared such a bound by code point.

**Fix.** A bound that is a date stands for its midnight, in every interface. Only the rows at exactly that instant change sides.

**Rejected.** Sending the timestamp's text from Python. A date column refuses it, so the client would need the column's type, and for that a leader.

**Cost.** The second pass of K1090, now also for a date bound on a string column.

**Test.** `TimestampBoundTest.boundSelectsRowsByTime` has that operand too. Its cases `gt` and `lte` failed before.
