# K830: Python stored a null vector as zeros, and a null label as another person's label

**Found by** an independent model tester (clients).

**Symptom.** `import_rows` accepted a null in a polars column of arrays, in a dictionary-encoded Arrow column, and in a categorical column of a pandas frame.
It stored zeros, the hidden vector, the dictionary's last value, -9.2e18 or `True`. Searches read such probes in the same way.

**Cause.** `check_array` relied on `np.asarray` to turn a null into NaN or `None`. For these types it drops the validity mask.

**Fix.** Every conversion goes through `convert_to_array`, which asks the library for the nulls (`is_null`, `isna`). The existing checks then refuse the row.
That covers table columns, labels, bare series and queries. Nulls inside a list, in a dictionary's values, in run-end encoding and in sparse columns already became NaN.

**Cost.** One null check per column. The test environment now has polars.

**Wrong guess.** The first polars test passed without the fix: a null that a constructor creates has null elements too. Only an operation, such as a join or `when`, leaves values under it.

**Test.** `test_nulls.py`; its 14 cases fail without the fix.
