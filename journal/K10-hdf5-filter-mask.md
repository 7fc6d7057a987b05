# K10: the filter mask, HDF5 2 and U+FFFD

**Found by** the project's own records.

**How it showed.** A chunk whose mask skips the shuffle filter was stored with wrong values. A compressed dataset that HDF5 2
wrote with `libver="latest"` was called damaged. A label with a valid U+FFFD was refused.

**Cause.** jHDF ignores the mask, rejects version 5 of the layout message, and replaces invalid UTF-8, which the reader detected
by searching for the replacement.

**Fix.** `Hdf5Filters` skips the masked filters. Version 5 differs from 4 only in the width of a chunk's stored size, which
the reader derives from the index's entry size. Labels go through a strict decoder.

`RandomFilesIT` then found the same refusal of U+FFFD in CSV. Its decoder now marks malformed bytes with a noncharacter, so that
only they are refused, and only in a label.

**Cost.** None.

**Test.** `Hdf5LayoutsTest`, whose samples were written with HDF5 2.1.0: the dataset `masked`, every dataset of
`layouts-latest.hdf5`, and `labelMayHoldTheReplacementCharacter`; `RareFormsTest.csvLabelMayHoldTheReplacementCharacter`.
