# K140: a numeric header level became row 0

**Found by** an independent model tester (inputs).

**Symptom.** `w,w,h,h` above `0,1,0,1`, as pandas writes it, gave one row too many.

**Cause.** `NumericHeaderCheck` did not run below a header.

**Fix.** Below repeated names, a first row is refused if it repeats one sequence under each name, or is sorted and unlike the other rows.

**Cost and limits.** Such a file needs one line of distinct names. A level that resembles the rows remains [K7](K7-ambiguous-text.md).

**Test.** `TextRowsTest.refusesTextWithTheCause`.
