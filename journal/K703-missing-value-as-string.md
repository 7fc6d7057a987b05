# K703: `NaN` and `NA` became a person, whose rows `--replace-by` deleted

**Found by** two independent model testers (clients, and a laboratory's workflow).

**Symptom.** Rows without a person were written as `NaN` by `json.dumps`, or as `NA` by R. They were stored with that string, so a later import with
`--replace-by person` and one such row deleted all of them.

**Cause.** `AttributeValues.addValue` stored the text of any scalar in a string column before it looked for missing values. The JSON reader kept the token `NaN` as text.

**Fix.** [One conversion](one-value-conversion.md) makes NaN null, and refuses an unquoted marker until `--parse-values` decides. The same mistake was in labels,
partition directories, the arrays that `astype(str)` writes, and the Java client, whose JSON library sends `Double.NaN` as the string `NaN`.

**Rejected.** Refusing such a key only in `--replace-by`. Filters and candidate lists would still take these rows for one person.

**Cost.** A text file with such a cell in a label or a string attribute needs the option in every import. `NaN` as a JSON label is refused, like `null`.

**Tests.** `AttributeValuesTest`: `typedFormatsNeedNoOption`, `unquotedTextWithTwoReadingsNeedsTheOption` and `partitionValuesAndStringArraysHaveNoTypesEither`;
`EqualValuesIT.javaClientStoresTheTable`.
