# K126: headers of several levels, and some units, were refused

**Found by** an independent model tester (connectors). **Fixed.** The first two cases are regressions of [K47](K47-rows-without-coordinates.md) and [K97](K97-units-replace-header.md), in no release.

| File | Cause of the refusal | Now |
|---|---|---|
| `w,w,h,h` above `mean,std,mean,std`, from pandas' `agg` | Two lines could be the header, and no option could select one | `HeaderLevels` joins them to `w.mean` and so on, which also protects the column order |
| The same above `specimen,,,,` | The name of the index passed for a row without coordinates | It names its column, as in pandas. Column numbers still work in options |
| The units `[-]` and `[1/s]` | They passed for lists of numbers, and so for row 0 | They are units |

A short line below a header with distinct names and its units is still refused, because a row of nulls has that form.

**Same kind.** Aligned text with an optional last column, which [K49](K49-short-space-separated-row.md) refused, is read again if each field starts or ends where that of row 0 does.

**Cost.** None.

**Tests.** In `TextRowsTest`: `joinsTheLevelsOfAHeader`, `readsOrdinaryText`, `findsTheHeaderAmongTitlesUnitsAndComments` and `refusesTextWithTheCause`.
