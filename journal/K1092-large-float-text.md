# K1092: a CSV float of 2^53 or more was stored as an integer

**Found by** an independent model tester (clients).

**Symptom.** pandas writes an integer column with a null as floats. Two persons from 9,123,456,789,012,344 on became one, and a deletion of the first deleted both. The same frame was refused as Parquet.

**Cause.** The limit applied to typed floats only. Text that ends in `.0` lost that suffix without a check.

**Fix.** Such text has the same limit, in an integer column and with `--parse-values=true`. Text without the suffix is exact, and stays allowed.

**Test.** `AttributeValuesTest.floatTextThatMayHaveLostDigitsIsRefused`, which failed without the fix.
