# K1131: `--column-map` did not reorder a matrix

**Found by** an independent model tester (clients). It is a remainder of [K171](K171-options-for-matrices.md).

**Symptom.** `--column-map x=2 --column-map y=1` swapped the axes of headerless text, but not those of an `.npy` or `.npz` file, with exit status 0.

**Cause.** Readers drop an entry whose column a file lacks, so that one command can mix files with the old and the new names.

**Fix.** A vector that is read by position refuses a map that takes its axes from other positions: by number, from 0 or 1, or by the name of another axis.
That covers all matrices, a single list that stands for several axes, and headerless text for a dataset without names, which ignored the map too.

**Rejected.** Refusing every entry that affects no file. A script that always passes `width=Breite` would fail on a night with only matrices, which it reads correctly.
For that reason a map with a number beyond the dimension is accepted too: it can only mean a wider table.

**Limit.** For the same reason, a misspelled `COLUMN` is still dropped for a table that also has `NAME`. The intended column then shows in the message about omitted columns.

**Tests.** `ColumnOptionCheckTest`: the two that start with `refusesColumnMap` failed before, and two others check what stays accepted.
