# K1133: a float32 identifier of 2^24 or more was stored as exact

**Found by** an independent model tester (clients).

**Symptom.** `astype("float32")` made the persons 20000000 and 20000001 equal. The import accepted the column, and a deletion of the first removed both. The same loss in float64 was refused.

**Cause.** Both conversions applied the limit of float64 to every float.

**Fix.** The limit follows the type: 2^24 for float32, and in Python 2^11 for float16, which no file reader accepts as an attribute. It covers filter operands too.
pandas, Polars and Arrow return the elements of such a column as Python floats, so the client takes the precision from the column.

**Cost.** A float32 attribute with such values is refused even if they are amounts; a cast to an integer or to float64 imports it. Coordinates are not affected.

**Limit.** Text does not show that its writer had float32.

**Tests.** `AttributeValuesTest.float32ThatMayHaveLostDigitsIsRefused` and `test_float32_that_may_have_lost_digits_is_refused`, which failed before.
