# K155: reordered columns in another notation were swapped

**Found by** an independent model tester (connectors).

**Symptom.** Against the axes `sepal_length` and `sepal_width`, a reordered file with `SepalLength` or `sepal length (cm)` was read by position, with status 0.

**Cause.** `ColumnOrder` and the Python client required equal sets of words, and did not split camel case.

**Fix.** Both recognize those notations, and refuse another order.

**Cost.** More files with resembling names are refused.

**Tests.** `ColumnOrderTest` and `test_compound_names.py`.
