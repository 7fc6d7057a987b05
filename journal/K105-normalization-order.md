# K105: Python and the command line normalized a few values differently

**Found by** an independent model tester (clients): 2 of 370 million values at dimension 768.

**Symptom.** After `import_rows(normalize=True)`, `--normalize --skip-imported` refused the same rows as changed.

**Cause.** NumPy sums the squares pairwise, and the Java reader in dimension order.

**Fix.** The Python client uses a cumulative sum, which has that order. Rows that are already stored keep their bits.

**Cost.** One more float64 copy of each chunk during the normalization.

**Test.** `test_normalization_sums_in_dimension_order_like_the_command_line`.
