# K160: a first CSV row without plain numbers was skipped

**Found by** a model's review of the misleading refusals of numbers such as `1 234,5`. **Fixed** for the notations below.

**Symptom.** A first row whose coordinates were all like `1'234.5`, `1 234,5`, `<LOD` or `n.d.` was dropped with status 0, so later ids shifted. Other files with such numbers were refused for a missing column.

**Cause.** The rows start at the first line with a value. Any other text passed for a header or units, and did not count for its separator.

**Fix.** A number with spaces or apostrophes between its thousands is a value, which the reader then refuses by name. `<LOD`, `<LOQ`, `<0.01`, `bdl`, `ND`, `n.d.` and `n.a.` mark a missing one, as `?` does in [K47](K47-rows-without-coordinates.md).

**Failed attempts.** Counting such numbers for the comma would split the space-separated `1,5 200,5` into `1`, `5 200` and `5`. As a general placeholder, `ND` disqualified a header with that name.

**Rejected.** Refusing all unknown text below the header, which would refuse units and descriptions that release 0.3.0 skips rightly. Reading `-,-` as units in a file without labels: it is also a row of missing values, or of zeros in an accounting format.

**Cost and limits.** A header of grouped numbers needs `--header=true`. A first row with only other words in its coordinates equals a row of units, and is skipped.

**Tests.** In `WriterFormsTest`: `refusesTextWithTheCause` and `spaceBetweenDecimalCommasIsNoThousandsSeparator`.
