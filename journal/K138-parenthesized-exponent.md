# K138: the query form read `(5.0E-01)` as positive

**Found by** an independent model tester (connectors).

**Symptom.** A negative number in accounting notation was searched without its sign if it had an exponent or a final point.

**Cause.** The pattern that refuses a single number in parentheses knew only plain decimals.

**Fix.** It includes both forms. There is no cost.

**Test.** The refusals of `QueryFormIT`.
