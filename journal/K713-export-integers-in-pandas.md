# K713: pandas merged large integers of an export

**Found by** an independent model tester (a laboratory's workflow).

**Symptom.** `pandas.read_parquet(DIR)`, as the manual gave it, returned 2^60 + 1 and 2^60 + 2 as one float64 value if their column had a null. The files were right.

**Cause.** Without pandas' metadata in the footer, a nullable integer column becomes float64.

**Fix.** Each part has that metadata, with `Int64` for integer attributes. The manual adds `dtype_backend="pyarrow"`, which also reads earlier exports exactly, and names `_id` and `_vector`.

**Feature level.** Two workers can write the same part, and the manifest has the digest of only one attempt. A worker of 0.5.0 writes other bytes, so the metadata needs level 2.
Reading the current level for each part was rejected, since `finalize-upgrade` can run between two attempts. `ExportPin` records the level at which the export began.

**Cost.** About 100 bytes per column and part. Integer attributes are `Int64` in pandas even without a null. At level 1, only the manual's call is exact.

**Test.** `test_pandas_keeps_large_integers_beside_nulls_by_default`, which fails without the fix.
