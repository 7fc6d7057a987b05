# K163: metadata and units were refused, or replaced the header

**Found by** the comparison of [K159](K159-merged-header-cells.md), and one of 12,000 random combinations of titles, units, labels and separators with release 0.3.0. **Fixed.**
The first four are regressions of [K97](K97-units-replace-header.md), in no release.

| File | Symptom and cause | Now |
|---|---|---|
| `Operator,Smith`, a blank line and `x,y` | Refused: both lines could be the header | A line above a blank one is a title |
| `Glass,Oslo`, a blank line and `A,B` | The title named the axes, because the names resemble units | Refused |
| `Glass,Oslo` above `min,max` | The same | Refused: `min` and `count` alone are no units |
| Units such as `rpm`, `degC`, `Volts` or `cm-1` | Refused as a second header | They are units |
| `PC 1,PC 2` below `,`, or above partial units or an empty last field | Refused: [K153](K153-spaced-header-numbers.md) compared the indexes of records, which depend on the separator, and only the line above the rows | Line numbers are compared, and any line can confirm the separator |

**Failed attempt.** `psi` as a unit let a title replace the names `psi,phi`.

**Cost and limits.** A blank line between a header and distinct units needs `--vector-column`. A title with one field per column directly above names such as `m,s` equals a header above units,
and names the axes; it is listed with K97.

Still refused, as in release 0.3.0: the header of R's `write.table`, which is one field short like a title above headerless rows; metadata with a number in its own field;
levels of numbers; and a title such as `Results 2024` above a single column, or above headerless positive numbers between commas.

**Tests.** In `WriterFormsTest`: `readsValuesAndNames` and `refusesTextWithTheCause`. `findsNamesThatResembleUnitsBelowATitle` is expected to fail.
