# K715: Python stored a dictionary of columns as one row

**Found by** an independent model tester (disks).

**Symptom.** `import_rows({"x": x, "y": y, "z": z}, vector_columns=["x", "y", "z"])` with 100 values each stored one row of dimension 300.

**Cause.** `open_table` takes every object with `keys` for one named row, which suits a query. Each value then counted as a list column.

**Fix.** `bind_rows` refuses a single named row, and advises a data frame or a list around the row. A query keeps that form, since the dataset's dimension checks it.

**Rejected.** Refusing only if a value is a sequence, as the report proposed. A Series of scalars with another index than 0, 1, 2, such as a column of a
filtered frame, was also stored as one row, with its index as the column names. Reading the dictionary as columns cannot work either: `{"vector": [0.5, 1.5]}` has both readings.

**Cost.** A program that imports one dictionary per call must put it into a list. The manual never offered that form.

**Test.** `test_column_is_not_stored_as_one_row`; its three cases fail without the fix.
