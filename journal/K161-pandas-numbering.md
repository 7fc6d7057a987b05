# K161: numbers that pandas adds became an axis or a row

**Found by** the comparison of [K159](K159-merged-header-cells.md). **Fixed.**

| File | Symptom and cause | Now |
|---|---|---|
| `name,,x,y`, from `groupby("name").rolling(3)` | The unnamed level of the index became an axis, because only leading columns count as an index | Refused until an option decides |
| `0` above the values of a Series; `400,450` | An extra row, because `NumericHeaderCheck` needed three columns | Refused, if the line is unlike at least 24 values |
| `0,1,0,1`, from `concat` | An extra row, because numbered blocks had to reach 2 | Refused above a row of fractions, and a header beside an unnamed index |

**Cost and limits.** Headerless files of these forms need `--header=false`. A header of numbers above integers or very few rows remains [K7](K7-ambiguous-text.md).

**Tests.** In `WriterFormsTest`: `refusesTextWithTheCause` and `optionsDecideWhetherAnUnnamedColumnIsACoordinate`.
