# K102: the first row of a CSV file was dropped

**Found by** an independent model tester (clients).

**Symptom.** With `--header=true`, a comment or an incomplete row of units below the header made row 0 the header. A title such as `Spectra, raw` made a header
of wavelengths a row. A first row with the label `# 3` was dropped if the next label was a number.

**Cause.** That of [K97](K97-units-replace-header.md): only one line was examined. And comments were recognized before the label column was known.

**Fix.** The search of K97 finds the header. With `--header=true`, a line that can be a title above a sorted row unlike the others is refused, because either can
be the header. Once the columns are known, a leading record with a number in every column of the vector is a row, as it is further down.

**Cost.** Such a title must be removed.

**Tests.** In `TextRowsTest`: `findsTheHeaderAmongTitlesUnitsAndComments`, `refusesTitleThatCanBeTheHeaderInsteadOfNumbers` and `readsOrdinaryText`.
