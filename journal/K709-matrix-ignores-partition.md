# K709: a partition attribute of a matrix was stored as null

**Found by** an independent model tester (clients).

**Symptom.** `person=p2/print.npy`, `.npz` or `.h5` was stored with a null `person` and no message, while the same matrix as CSV had `p2`.

**Cause.** Only the binding of tables read the partition directories.

**Fix.** `ArrayBinding` takes a column from the file's arrays, or else from its directories, and plain matrices use it too. `--label-column`, `--attribute-column`,
`--column-map` and `--ignore-column` accept those names, and an unused directory is reported as an omitted column.

**Rejected.** Refusing such files, which takes as much code as reading the value. A directory is never an axis of a matrix, and a first import does not refuse an unused one.

**Cost.** A file that 0.5.0 stored with null counts as held, so it must be removed before it is imported again.

**Test.** `ArrayColumnsTest.partitionDirectorySuppliesAnAttribute`.
