# K838: a vector of several lists was accepted with shifted axes

**Found by** an independent model tester (clients), as a lead for Parquet.

**Symptom.** With the vector columns `a` and `b`, lists of 2 and 1 values in row 0 and of 1 and 2 in row 1 were imported. Axis 1 then came from different columns.

**Cause.** `RecordReader`, which serves Parquet and JSON Lines, compared only the total length with that of row 0.

**Fix.** It compares the length of each column, as the Python client does.

## Lengths that differ between files

Two files could still divide one dimension differently, since the schema had no lengths. It now has `column_lengths`, if the vector has several columns and one is a list. The first import that states them records them.
Readers compare each table with them, which also covers the files of one command and query files. The catalog refuses an import that states others, which covers concurrent first imports and the Python client. Exports keep them.

| Option | Verdict |
|---|---|
| Refuse every vector of several lists | Ends the imports of existing datasets |
| Encode the length in the column's name | Works at level 1, but 0.5.0 would then find no such column in a file |
| **A field in the schema** | Chosen. It needs feature level 2 |

**Cost.** The manifest of such a dataset has format 2, which 0.5.0 refuses. A node of 0.5.0 also refuses the new field of such an import with 400, so upgrade the nodes before those clients.

**Limit.** Stored rows do not show their lengths. At level 1 only the files of one command are compared, and the first import after `finalize-upgrade` is not compared with earlier ones.

**Tests.** A case in `text-cases.jsonl`, `FileComparisonIT.fileWithOtherListLengthsIsRefused`, `ColumnLengthTest` and `test_list_columns_keep_their_lengths`. `otherLengthsAreRefusedAtFeatureLevel1` is expected to fail.
With the comparisons in `RecordReader` and `DatasetSchema` disabled, all four fail. The Python test then stops at the import, so its check of a query was not seen to fail.
