# K153: a CSV with the header `PC 1,PC 2` was refused

**Found by** an independent model tester (connectors). **Fixed.**

**Symptom.** A plain CSV with names such as `PC 1` or `400 nm` was refused, because its commas "can be a decimal mark". No option helped.

**Cause.** Only the space found a number in the header, so `CsvSample` counted one more row for it and selected it as the separator.

**Fix.** The space gets no score for a line that another separator splits into one name for each field of the first row.

**Cost and limits.** The rule needs several columns. A single column with such a name is still read with the space as its separator.

**Test.** `CsvSeparatorTest`.
