# K187: numbered names in another notation were read by position

**Found by** an independent model tester (imports). **Fixed.** A gap of [K155](K155-name-notations.md).

**Symptom.** After `PC 1` to `PC 12`, a file or frame with `PC.1,PC.10,PC.11` and so on was stored swapped, with status 0. So were `500nm,400nm` after `400 nm,500 nm`, and `YPos,XPos` after `x,y`.

**Cause.** A word starts with a letter, so a separate number was dropped. Camel case was not split after an initial.

**Fix.** `ColumnOrder` and the Python client also compare the names with each number joined to its word, and split off an initial.

**Cost.** `Dim 1,Dim 2` after `dim_0,dim_1` needs `--vector-column`, as `dim_1,dim_2` does.

**Tests.** In `ColumnOrderTest`: `refusesDisplacedNumberedNamesInAnyNotation` and `findsDisplacedWavelengthsAndInitials`; and `test_numbers_and_initials_identify_an_axis`.
