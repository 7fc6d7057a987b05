# K1172: `25.000` of a German export became 25

**Found by** an independent model tester (clients). It is a regression of K1132, and no release has it.

**Symptom.** With `--parse-values=true` and integer coordinates, an integer attribute stored `25.000` as 25.

**Cause.** Without evidence the decimal mark is a point, and the conversion of zero decimals took that as proof that the point does not group thousands.

**Fix.** [K1171](K1171-parse-values-respelled-amounts.md) removed the conversion, so an integer attribute refuses the text again. Tracking the evidence for the mark was not needed.

**Test.** `AttributeValuesTest.groupedThousandsDoNotBecomeUnits`, which failed before.
