# K142: a pivot table of pandas was refused

**Found by** an independent model tester (inputs).

**Symptom.** The line `specimen,,,` counted as a row without values. No release has this bug.

**Cause.** `HeaderLevels` required empty index cells, where pandas writes the name of a level.

**Fix.** Only the first level needs them.

**Cost and limits.** The label column has the name of the index or its number, not the name of a level.

**Test.** `TextRowsTest.readsOrdinaryText`.
