# K276: a data frame hides the rounding of some integers above 2^53

**Found by** a test of the import rules on every route. A frame with the int64 value 2^53 + 1 beside a float column was stored as 2^53 without `allow_rounding`.

**Cause.** NumPy converts mixed columns to float64 before the rounding check sees them. An integer escapes only if its float64 value is also a float32 value,
which holds for about one in 2^29 of the integers above 2^53. Any other is refused.

**Fix.** Refusing every float64 from 2^53 on would also refuse float32 values that were widened. Instead, an axis with such a value is read again in its own type, and
an integer that float64 has changed is rounded to odd. It then differs from every float32 value, so the existing check refuses it, and with `allow_rounding` it is not rounded twice.
