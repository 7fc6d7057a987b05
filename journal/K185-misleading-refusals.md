# K185: text files were refused needlessly, or with another cause

**Found by** a model's comparison of writers, and an independent model tester (imports). **Fixed.**

| File | Symptom and cause | Now |
|---|---|---|
| Only the header `PC 1,PC 2` | "has 'PC' in column '1'": only the space yielded a number | A file without rows |
| JSON scalars beside `"tags": []` | "the number of column_names must be 0 to 3": the list had a name but no value | Refused with the field's name. It is not omitted, since it can be the intended vector |
| No header, and an empty last label in the first row | "has no column '4'": a record omits its trailing empty fields | Read, if the row has the separator |
| The units `min,mAU` | Refused as a second header, since [K163](K163-metadata-and-units.md) | `min` is a unit beside symbols, but not beside words such as `max` |

**Still refused, with advice that works.** `Operator,Smith`, a blank line and `volts,amps`, which have the form of a header above units. And `age,w.mean,w.std` if release 0.3.0 recorded
`age,mean,std`: those names do not show the order of the groups.

**Cost.** None.

**Tests.** In `WriterFormsTest`: `reportsThatAHeaderHasNoRows`, `emptyListBesideScalarsIsRefusedWithItsName`, `emptyLastFieldOfAHeaderlessFileCanBeTheLabel` and `readsValuesAndNames`.
