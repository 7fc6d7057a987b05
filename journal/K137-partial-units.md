# K137: units for only the last columns dropped the other axes

**Found by** an independent model tester (connectors).

**Symptom.** `x, y, z` above `,,mm` was imported with dimension 1 and exit status 0.

**Cause.** The spaces made the header resemble a sentence. The units replaced it, and their empty fields passed for the unnamed index of pandas.

**Fix.** `CsvHeader` prefers an earlier candidate to such units. Whichever line is selected, a column of numbers that it leaves unnamed and another line names
is omitted only if it is a single column of distinct integers. Otherwise the file is refused, which covers units that the reader does not know.

**Cost.** A title with one field per column, above a frame whose unnamed index is anything but distinct non-negative integers or text, needs `--vector-column`.

**Tests.** In `TextRowsTest`: `readsOrdinaryText`, `findsTheHeaderAmongTitlesUnitsAndComments` and `refusesTextWithTheCause`.
