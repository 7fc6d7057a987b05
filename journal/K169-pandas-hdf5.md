# K169: a pandas HDF5 store was read without its column names

**Found by** an independent model tester (connectors).

**Symptom.** After `x,y,z`, a frame with `z,x,y` from `to_hdf` was stored by position. A column `id` became an axis, and a named index was dropped.
0.3.0 refused these files, so no release stored one by default.

**Cause.** The search for the only matrix descended into groups and found `block0_values`, the columns of one dtype.

**Fix.** A group with the attribute `pandas_type` is one candidate and is not searched. If it is selected, the file is refused with that cause.
A matrix within it can still be named with `--vector-column`.

**Cost.** A matrix beside a pandas store needs `--vector-column` or `--ignore-column`.

**Test.** `VectorCandidatesTest.refusesPandasStoreUnlessAMatrixInItIsNamed`.
