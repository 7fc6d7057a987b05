# K52: the Python client stored and searched swapped axes, and stored masked values

**Found by** an independent model tester (clients).

**Symptom.** Permuted Arrow tables, pandas frames with integer or two-level names, and frames that share only some names with the dataset were stored by
position. `search` ignored all names: 97 of 100 rows were not their own nearest neighbour. A masked array stored its hidden values.

**Cause.** The client read only a `columns` attribute of strings, only for imports, and left the comparison to the cluster, which must allow a partial overlap for
`--vector-column`. `np.asarray` drops a mask.

**Fix.** `_columns.py` reads the names of frames, Arrow tables and Series as text, and compares them with the dataset's by the command line's rules. Queries are reordered,
and a partial overlap is refused. The default names 0, 1, 2 are not stored, but a permutation of them is refused. So are masked elements, also in a list of masked rows.
The Java client takes only `float[]`, and has none of these faults.

**Not built.** A cache of the names. It would have to be checked against the generation of every answer, since a recreated dataset can have other axes.

**Cost.** An import or a search with named columns first reads the dataset's status, so such a search needs a leader. Plain arrays need none.

**Test.** `test_columns.py`, on real pandas and pyarrow objects. It replaces a test with an imitated frame.
