# K1171: `--parse-values=true` stored the amount `250.00` as `250`

**Found by** an independent model tester (clients). It is a regression of K1132, and no release has it.

**Symptom.** A string attribute had `250.00`, `401.91` and `NA`, which needs the option. With it the import stored `250`, and a deletion of `250.00` missed the row.

**Cause.** K1132 converted any number of zero decimals once the option was true, also in a column that it exempted without the option.

**Fix.** Text with two or more zero decimals is never converted. In a column with fractions it is stored as written, with any option.
In another column it is refused unless `--parse-values=false` is given, like the rounded numbers of K1100.

| Option | Why not |
|---|---|
| Convert only in a column without fractions | The same command stores `250.00` from one file and `250` from the next, whose amounts are all whole |
| Refuse with the option in every column | Refuses every column of amounts that has an `NA` |

**Cost.** Identifiers such as `1001.000000` must be written again as integers. A column with only whole amounts and an `NA` needs quotes or empty cells.

**Tests.** `AttributeValuesTest.fixedDecimalsAmongFractionsNeedNoOption` and `integerWithFixedDecimalsIsRefusedOrKeptAsText` failed before.
They and `thousandsSeparatorIsNoDecimalMark` had required the conversion.
