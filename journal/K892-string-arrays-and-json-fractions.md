# K892: string arrays and JSON fractions gave other values than CSV

**Found by** an independent model tester of this release's import fixes, as a remainder of K711.

**Symptom.** A deletion by key missed rows. An `.npz` array from `astype(str)` stored `1001.0` and `True` beside Parquet's `1001` and `true`, even with `--parse-values=true`.
JSON Lines stored the number `0.0000001` as `1E-7`, and CSV as it was written.

**Cause.** `AmbiguousText` knew only the nulls of string arrays. `JsonLinesReader` returned a `BigDecimal`, whose string has its own spelling.

**Fix.** Cells and array elements share one rule for Booleans and integers. A JSON fraction keeps its text. It stays a number, since a string would make a column of fractions a string attribute without a declaration.

**Cost.** A string array with such text needs `--parse-values`.

**Tests.** `AttributeValuesTest.stringArrayOfNumbersOrBooleansNeedsTheOption` and `jsonFractionKeepsItsSpelling`.
