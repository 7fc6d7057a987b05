# K212: `400` and `400.0` counted as unrelated names

**Found by** an independent model tester (clients). **Fixed.** A gap of [K187](K187-numbered-names.md).

**Symptom.** After `400,500,600`, a file, query or frame with `600.0,500.0,400.0`, `X600,...` or `600 nm,...` was read by position, with status 0. So was `f02,f01` after `f1,f2`.

**Cause.** A name without a letter had no word, and numbers were compared as text.

**Fix.** `ColumnOrder` and the Python client refuse names whose numbers, by value, are those of the axes in another order.
They also compare only the first number of each name, with its sign: an independent model tester (readers) found that `-10,0,10` and `400 cm-1` were missed.

**Rejected.** Refusing any displaced number, which would refuse `V1,V2` after `0,1`.

**Cost.** Such files need `--vector-column`.

**Tests.** `ColumnOrderTest.comparesNumbersInNamesByValue` and `test_numbers_and_initials_identify_an_axis`.
