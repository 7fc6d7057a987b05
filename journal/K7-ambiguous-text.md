# K7: text that has two valid readings

**Found by** the project's own records. **Partly fixed; no fix exists for the rest.** The cause is the same in all four cases: the file does not say what
its first line, its commas or its columns mean. Each fix refuses on further evidence, and an option decides.

| Symptom | Now refused | Remains |
|---|---|---|
| A header of wavelengths became a row | `NumericHeaderCheck`: a strictly sorted first row of at least two values that, in every column, is the only integer or lies two ranges from the other values | A header that resembles the rows equals a headerless file |
| An identifier became an axis | Integers beside fractional columns under a name such as `specimen`, `batch no` or `group`, whatever their order | A key that repeats in no order, under another name, equals a count or a year |
| `height_mm,width_mm` was read by position into `width,height` | `ColumnOrder`: a word that identifies one column in both lists, at different indexes | Names without a common word, such as translations |
| `0,34 / 1,25 / 2,5` became two integers | Nothing new | These bytes are also a valid file of two integer columns. Longer files of two decimals contain a line like `1,05` and were refused already |

The [comparison with 0.3.0](import-compatibility.md) found two more, with expected failures in `OrdinaryTextTest`. The title `,Results` above two headerless columns equals pandas'
header for one column and an index. Between spaces, an unquoted column that is always empty equals alignment; with an unnamed index, or as the label, it shifts the other columns.

**Rejected.** Refusing all unrelated names, because files of one dataset often have `0,1,2` and `x,y,z`. Refusing integers that are far from 0, because
years and pressures are too.

**Cost.** The newly refused files need `--header`, `--allow-integer-columns` or `--vector-column`. The catalog refuses only permuted names, which are
unchanged, so old logs replay alike.

**Tests.** `TextRowsTest.refusesTextWithTheCause`, `IdentifierCheckTest.refusesIdentifierInText` and
`ColumnOrderTest.renamedColumnsThatResembleOtherAxesMustBeListed`. `readsDecimalCommasWithoutEvidence` and `refusesRepeatingKeyWithUnknownName` are
expected to fail.
