# K1100: CSV floats with an exponent merged identifiers

**Found by** an independent model tester (changes). It is a remainder of [K1092](K1092-large-float-text.md).

**Symptom.** pandas writes two persons of 18 digits in a column with a null as `1.2345678901234568e+17`. That text became the label of both, so a deletion removed neither or both.

**Cause.** Only the suffix `.0` marked text as a float, and pandas writes it only below 1e16.

**Fix.** One digit, followed by a fraction and an exponent, or by `e+` and an exponent, is a float too.

| Text | Label or string attribute |
|---|---|
| 2^53 or more, or with omitted digits (`1.23457E+11`, `1e+05`) | Refused, unless `--parse-values=false` stores the text |
| An integer with all its digits (`1.2345678E7`, `3.000e+00`) | Two readings, like `123.0` |
| A fraction, or an identifier such as `12E5` or `1E5` | Text, as before |

**Rejected.** A limit of 2^53 alone: a spreadsheet rounds identifiers of 12 digits. Reading `1e+05` as 100000 under `--parse-values=true`: R means that, but a spreadsheet's `1E+11` is rounded.

**Cost.** Labels that `numpy.savetxt` has written with its default format need `--parse-values`.

**Limit.** `1e16`, without a decimal mark or a plus sign, cannot be told from an identifier, and stays text.

**Tests.** `AttributeValuesTest`: `exponentTextThatMayHaveLostDigitsIsRefused` and `exponentTextWithAllDigitsHasTwoReadings` failed before.
