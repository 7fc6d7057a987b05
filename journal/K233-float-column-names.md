# K233: Python ignored the order of the column names 0.0, 1.0, 2.0

**Found by** an independent model tester (clients). **Fixed.**

**Symptom.** A frame with those columns in another order got wrong neighbours, and was stored swapped.

**Cause.** The floats equal pandas' default names, which are not recorded.

**Fix.** Only integers are default names.

**Test.** `test_float_names_are_not_default_names`.
