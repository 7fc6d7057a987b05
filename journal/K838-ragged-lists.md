# K838: a vector of several lists was accepted with shifted axes

**Found by** an independent model tester (clients), as a lead for Parquet.

**Symptom.** With the vector columns `a` and `b`, lists of 2 and 1 values in row 0 and of 1 and 2 in row 1 were imported. Axis 1 then came from different columns.

**Cause.** `RecordReader`, which serves Parquet and JSON Lines, compared only the total length with that of row 0.

**Fix.** It compares the length of each column, as the Python client does.

**Open.** The schema stores no lengths, so two files can still divide one dimension differently. Each is stored as the concatenation that its columns state. A refusal needs the lengths in
the schema, which no existing dataset has, and in the API and both clients. That was not attempted.

**Test.** A case in `text-cases.jsonl`. `FileComparisonIT.fileWithOtherListLengthsIsRefused` is expected to fail.
