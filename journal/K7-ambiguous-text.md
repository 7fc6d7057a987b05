# K7: text that has two valid readings

**Found by** the project's own records. **Partly fixed; no fix exists for the rest.** The cause is the same in all four cases: the file does not say what
its first line, its commas or its columns mean. Each fix refuses on further evidence, and an option decides.

| Symptom | Now refused | Remains |
|---|---|---|
| A header of wavelengths became a row | `NumericHeaderCheck`: a strictly sorted first row of at least two values that, in every column, is the only integer or lies two ranges from the other values | A header that resembles the rows equals a headerless file |
| An identifier became an axis | Integers beside fractional columns under a name such as `specimen`, `batch no` or `group`, whatever their order | A key that repeats in no order, under another name, equals a count or a year |
| `height_mm,width_mm` was read by position into `width,height` | `ColumnOrder`: a word that identifies one column in both lists, at different indexes | Names without a common word, such as translations |
| `0,34 / 1,25 / 2,5` became two integers | Nothing new | These bytes are also a valid file of two integer columns. Longer files of two decimals contain a line like `1,05` and were refused already |

The [comparisons with 0.3.0](import-compatibility.md) found more, which `OrdinaryTextTest` covers.

| Symptom | Now refused | Remains |
|---|---|---|
| Below the title `,Results`, the first of two columns was dropped as pandas' unnamed index | If it holds fractions or follows a blank row, until `--header` decides. So is a Series with an unnamed index of fractions | Integers directly below it equal a shuffled Series |
| Between spaces, an always empty column shifted the others | `EmptyColumnCheck`: every row fits an unnamed index and is not aligned with the header, or a fraction replaces the empty label | Without a header, an empty label before integers equals an indented numeric label |
| `,5 ,75` became (5, 75), and `Oslo 0,25` the label `Oslo 0` with the value 25 | Unless a header confirms the comma or `--decimal-comma` decides | |
| Between spaces, a first row with only its last label was skipped as units; so was `,-` above empty labels | Both | |
| Between spaces, the header of one column and an unnamed index is a title, and the index an axis | Nothing new; a longer row number was refused already | It equals an indented title above two columns |

**Rejected.** Refusing all unrelated names, because files of one dataset often have `0,1,2` and `x,y,z`. Refusing integers that are far from 0, because
years and pressures are too.

**Cost.** The newly refused files need `--header`, `--allow-integer-columns` or `--vector-column`. The catalog refuses only permuted names, which are
unchanged, so old logs replay alike.

**Tests.** `TextRowsTest.refusesTextWithTheCause`, `IdentifierCheckTest.refusesIdentifierInText` and
`ColumnOrderTest.renamedColumnsThatResembleOtherAxesMustBeListed`. `readsDecimalCommasWithoutEvidence` and `refusesRepeatingKeyWithUnknownName` are
expected to fail, and so are `omitsUnnamedIndexOfASpaceSeparatedSeries` and `readsAllIntegersAfterAnEmptyLabel` in `OrdinaryTextTest`.
