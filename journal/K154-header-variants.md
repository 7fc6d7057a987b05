# K154: further header forms were misread or refused

**Found by** an independent model tester (connectors). **Fixed.**

| File | Symptom and cause | Now |
|---|---|---|
| `,w,h` above `,mean,max` and `specimen,,`; a pivot table with named levels | Refused, in no release: the first level had to repeat a name and start with an empty field | Joined, unless a level holds units |
| `,mm,-` below two levels | Refused since [K146](K146-repeated-first-level.md): the levels had to end above the rows | The units are skipped |
| `w,,h` above `mean,std,max`, from merged cells | Axes could swap: the empty cell got a number as its name | Refused like repeated names |
| `0,1,2,0,1`, from `concat` | Stored as row 0: only one count, or equal blocks, were recognized | Refused above a row with a fraction |
| `rpm, voltage, current` above `,V,A` | Distinct integers in the first column passed for a row index | Refused, unless they count from 0 |

**Cost and limits.** Numbered blocks above rows of integers remain [K7](K7-ambiguous-text.md). Below an unnamed index and unknown units, a first row with only a label
is taken for the name of the index, as in pandas.

**Tests.** In `HeaderLevelsTest`: `readsIndexNamesAndUnitsBelowTheLevels` and `refusesAnAmbiguousHeader`.
