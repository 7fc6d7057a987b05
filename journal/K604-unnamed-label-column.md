# K604: the first import after an upgrade from 0.4.0 stored no labels

**Found** in release 0.5.0, whose changelog made it an upgrade step. The finder is not recorded.

**Symptom.** The manual says that later imports need no column options. In a labelled dataset of 0.4.0, an import without `--label-column` stored no labels,
and listed their column as omitted.

**Cause.** Releases before 0.5.0 did not record the label column's name, so the schema has none.

**Fix.** If the dataset holds labelled files but names no label column, the command refuses a new file that has an omitted column. `--label-column` then records the
name, and `--ignore-column label` imports rows without labels. A file without an extra column has no label to lose, and passes.

**Rejected.** Guessing the column, for example as the only one with text. Refusing every unlabelled import would stop the matrices that such a dataset accepts.

**Cost.** Labels that a program has sent have no name either, so the refusal applies to those datasets too. An import with messages into a dataset without a label column
lists the files once. The route `load` and the Python client are unchanged: their callers of 0.4.0 pass the labels in every call, and Python warns of an omitted column.

**Test.** `EqualValuesIT.datasetWithUnnamedLabelsRefusesToOmitAColumn`, which fails without the fix.
