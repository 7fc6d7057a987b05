# K228: Python read `sqlite3.Row` by position

**Found by** a model developer, from a lead of an independent model tester. **Fixed.**

**Symptom.** The rows of `SELECT y, x, z` got wrong neighbours in a dataset with the axes `x, y, z`.

**Cause.** Only the `_fields` of a tuple counted as the names of a row.

**Fix.** Any sequence with `_fields` or `keys()` is matched like a named tuple.

**Cost.** A search with such rows reads the dataset's status, and partly shared names are refused.

**Test.** `test_database_rows_are_matched_to_the_axes`.
