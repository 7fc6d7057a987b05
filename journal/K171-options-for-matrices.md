# K171: column options had no effect on matrices

**Found by** an independent model tester (connectors).

**Symptom.** `--ignore-column 1` for `.npy`, `.npz` or HDF5, and `--vector-column 4,3,2` for `.npy`, stored all axes in file order with exit status 0.

**Cause.** The readers of plain matrices refused only `--label-column`. Those of `.npz` and HDF5 never checked that an ignored name exists.

**Fix.** `ColumnOptionCheck` refuses an option that affects no file of the command, including the files that `--skip-imported` skips. It covers query files too.
A refusal per file was rejected: `--ignore-column id a.csv b.npy` is a valid command, in which the matrix is read whole.

**Cost.** With `--ignore-column`, the metadata of `.npz` and HDF5 files is read once more, up to the first file that has the name.

**Beside a table,** an option that is meant to drop axes of the matrix too gives two dimensions, which are refused. Only permuted numbers, as in `--vector-column 2,1`, keep the dimension, so they are refused beside a new plain matrix.

**Test.** `ColumnOptionCheckTest`.
