# K230: a `load` through the API stored truncated, swapped and nonexistent rows

**Found by** an independent model tester (clients). **Fixed, except for the limits below.**

**Symptom.** A `row_count` that was too low dropped rows, and one that was too high stored other bytes of an HDF5 file. A cut last number, a row `Total`, and `c,b,a` after `a,b,c` were accepted.

**Cause.** Only the command line inspected files. A worker stopped after `row_count` rows.

**Fix.** A worker compares the row count before it stores any chunk of a matrix, or the last chunk of another file, which also runs the checks at the end of text.
If neither the request, the import nor the dataset gives a column order, tables are read in that of the first one.

**Cost.** `row_count` can no longer select the first rows of a file. Without a column order, each further table costs one read of the first one's header.

**Limits.** A file with a `row_count` of 0 is not opened. If the first file without random access has no column names, all are read by position, as in [K7](K7-ambiguous-text.md).
So are tables whose names are unrelated to the dataset's. A fix needs a pass over all headers before the tasks start, which is untried.
A refused load keeps the chunks that it has stored, so its import must be aborted.

**Test.** `DirectLoadIT`, in which `tablesAfterAHeaderlessFileAreReadInOneColumnOrder` and `wrongRowCountOfZeroIsRefused` are expected to fail.
