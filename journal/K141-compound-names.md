# K141: permuted compound names were read by position

**Found by** an independent model tester (inputs).

**Symptom.** `petal_length` was stored in the axis `Sepal.Length`.

**Cause.** Only words that occur in a single column were compared.

**Fix.** `ColumnOrder` and the Python client also compare the set of words in each name.

**Cost and limits.** Such files need `--vector-column`. See also [K146](K146-repeated-first-level.md).

**Test.** `TextRowsTest.refusesCompoundNamesInAnotherOrder` and `test_compound_names.py`.
