# K139: four kinds of valid file were refused

**Found by** an independent model tester (connectors); the last kind by a review of the changelog.

| File | Cause | Fix | Test |
|---|---|---|---|
| JSON Lines with `--ignore-column` for a field that row 0 lacks | Names were resolved in row 0 | The reader searches later rows for the field, so a misspelled name is still refused | `JsonFieldsTest.ignoresFieldThatRow0Lacks` |
| A Parquet list `f.array` or `f.list.values`, which was named `f` | A pattern removed list levels from the text of the path | The schema decides which levels encode a list | `ParquetColumnsTest.readsColumnsByTheirFullPaths` |
| Headerless CSV with labels such as `cal 7.62` | [K48](K48-two-separators.md) took the number for a coordinate | A `--vector-column` list of all coordinates confirms any label | `TextRowsTest.listOfAllCoordinatesConfirmsThatTheLabelEndsWithANumber` |
| HDF5 layout messages of versions 1 and 2 | The parser of [K60](K60-hdf5-valid-files.md) lacked them | They are converted to version 3 | `RareFormsTest.readsOldHdf5LayoutMessages`, on patched files that h5py reads back |

**Cost.** Each open of such a JSON file reads it up to the field's first occurrence.

**Failed attempt.** Accepting labels that repeat while the coordinates vary caused [K162](K162-repeating-coordinate.md).
