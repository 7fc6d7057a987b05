# K155: reordered columns in another notation were swapped

**Found by** an independent model tester (connectors). **Fixed.**

**Symptom.** Against the axes `sepal_length` and `sepal_width`, a reordered file with `SepalLength` or `sepal length (cm)` was read by position, with status 0.

**Cause.** `ColumnOrder` and the Python client required equal sets of words, and did not split camel case.

**Fix.** Both recognize those notations, and refuse another order.

**Same comparison.** A dataset of 0.3.0 with the axes `w,w,age` refused its own header, which is now joined to `w.mean,w.std,age`. Names that extend such axes in order are read by position.

**Cost.** More files with resembling names are refused. The catalog refuses only permuted names, whose definition is unchanged, so old logs replay alike.

**Tests.** `ColumnOrderTest` and `test_compound_names.py`.
