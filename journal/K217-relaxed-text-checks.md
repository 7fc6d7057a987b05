# K217: relaxed text checks misread files

**Found by** an independent model tester (readers); the last row by a model's reading of the code. **Fixed.** Regressions of [K206](K206-refusals-without-twin.md) and [K208](K208-empty-column-as-decimal-comma.md).

| File | Misread, with status 0 | Cause | Fix |
|---|---|---|---|
| A first row `AU - -` with a right-aligned label | It was dropped | It had the form of indented units | The exemption is removed |
| A first row `,<0.01,<0.05` above one that starts with `1` | It was dropped | It had the form of a header with an unnamed index | The same |
| `right,,,left` after `left,,,right`, above `x,y,x,y` | The axes were swapped | Merged cells had the form of a page heading | The same |
| `0,675` below `Absorbance,` | Two integers | The final comma confirmed a second column | It does so only below a line of several names |
| `260,280` below `Operator:,Smith` or `[Data]` | The wavelengths became row 0 | The metadata was the only candidate for the header | A sorted row below it that is unlike the others is refused |
| A row of nulls in two columns, below a comment that ends with a comma | It was dropped | The comment identified a spreadsheet | It no longer does |

Three refusals without a twin are also removed: the unit `Mg/m3`; units that move with a column named by `--ignore-column`; and one column whose name has a space, below a comment that ends with a comma.
The refusal of [K182](K182-unsplit-header.md) no longer suggests `--header=false` for files with names, since that option reads reordered files by position.

**Cost.** The valid files of those forms are refused: [K218](K218-valid-files-with-twins.md).

**Tests.** `OrdinaryTextTest` and `TitleOrderTest`.

**Regression,** found by an independent model tester (readers). So that an ignored column could move with its unit, `--ignore-column NAME` exempted every line below the header. `(s),(mA),(V)` after `(s),(V),(mA)`
was then stored swapped. Only the ignored fields are now omitted (`TitleOrderTest.refusesReorderedUnitsBesideAnIgnoredColumn`).
