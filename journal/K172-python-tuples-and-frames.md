# K172: Python misread named tuples and a frame of labels, and refused nullable frames

**Found by** an independent model tester (connectors).

| Symptom | Cause | Fix | Test in `test_columns.py` |
|---|---|---|---|
| A row from `itertuples`, or a Polars struct Series, with permuted names got wrong neighbours | Their names were not read | They are matched like those of a frame | `test_named_tuples_are_matched_to_the_axes` |
| Frames with `Float64`, Arrow or Boolean columns were refused as "dtype object" | NumPy converts them to objects | Objects that are all real numbers become float64. Otherwise the error names the first other element | `test_nullable_frame_is_read_unless_a_value_is_missing` |
| `labels=frame[["case"]]` with one row stored the label `case` | A frame iterates over its column names | Labels with several axes are refused | `test_data_frame_of_labels_is_refused` |
| After a first import of tuples `x, y, _2`, the order `y, x, _2` was stored by position | The first fix sent no names if one was renamed | They are recorded, and `_2` matches any new name at its index | `test_first_import_of_renamed_tuples_records_the_other_names` |
| A `deque` of named tuples, and `CO, Co, _2` for `Co, CO, z (mm)`, were read by position | Only lists and tuples were examined; renamed fields were resolved only in lower case | Both are matched | The same |
| `itertuples()` stored the index as an axis | `Index` was an ordinary field | It is refused | `test_index_of_named_tuples_is_refused` |

`itertuples` renames a column such as `z (mm)` to its position, `_2`. Such a field stands for the axis at that position, which no other field may then name.
Its name is lost, so a permutation among such fields cannot be detected: `test_permuted_renamed_fields_are_refused` is expected to fail. Polars is no test dependency, so its case has no test in the repository.

**Cost.** A search with a named tuple reads the dataset's status, and so needs a leader. A file needs `--vector-column` for a dataset that has recorded `_2`.
