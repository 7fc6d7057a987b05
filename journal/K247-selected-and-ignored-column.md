# K247: `--vector-column` silently overrode `--ignore-column`

**Found by** an independent model tester, as a lead. **Fixed.**

**Symptom.** `--vector-column x,y --ignore-column y` read `y`.

**Cause.** The ignored columns were resolved only for the default vector.

**Fix.** A CSV, Parquet or JSON Lines column that both options name is refused. Ignoring an unselected column stays valid, since it is left out.

**Test.** `ColumnOrderTest.columnCannotBeBothSelectedAndIgnored`.
