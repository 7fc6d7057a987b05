# K1132: `1001.000000` became another person than `1001`

**Found by** an independent model tester (clients). It is a remainder of [K711](K711-values-depend-on-the-format.md).

**Symptom.** With `float_format="%.6f"`, pandas writes an integer column that has a null as `1001.000000`. A label or a string attribute stored that text, and a deletion of `1001` missed the row.

**Cause.** Only a single zero after the decimal mark made a number ambiguous.

**Fix.** In delimited text, any number of zeros does, and `--parse-values` decides. The refusal is waived if the column has a fraction in the file's first 128 lines,
because it then holds amounts, such as `12.00` beside `12.50`. Other rows thus decide only whether the option is needed, never the stored value.
`1.000` in a file with decimal commas has a thousands separator, and stays text.

| Option | Why not |
|---|---|
| Refuse in every column | Refuses nearly every column of prices, which was read before |
| Refuse from three zeros on | Misses `%.2f` |
| Also in partition directories and string arrays | Their writers have no fixed decimals for floats, but `price=12.00` is how Spark names a decimal |

**Cost.** A string column whose first amounts are all whole, such as `12.00` and `30.00`, needs `--parse-values=false`. Nothing tells it from identifiers.

Since [K1171](K1171-parse-values-respelled-amounts.md), only `--parse-values=false` accepts the refused text.

**Tests.** `AttributeValuesTest`: `integerWithFixedDecimalsIsRefusedOrKeptAsText`, `fixedDecimalsAmongFractionsNeedNoOption` and `thousandsSeparatorIsNoDecimalMark` failed before.
