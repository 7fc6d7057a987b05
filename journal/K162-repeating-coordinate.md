# K162: a repeating coordinate became part of the label

**Found by** a model's review of [K139](K139-refused-valid-files.md), whose fix caused it. **Fixed.**

**Symptom.** Lines such as `a 0.5,1.5,2.5` lost their first axis, with status 0, if it repeated together with the label, as on a grid.

**Cause.** `SeparatorCheck` accepted repeating labels that end with a fraction, for the sake of `cal 7.62,1.5,2.5`.

**Fix.** That exception is removed. Both files have the same form, and a lost axis is worse than a refusal.

**Cost.** A headerless file with unquoted labels such as `cal 7.62` needs a `--vector-column` list of all coordinates.

**Test.** `TextRowsTest.refusesTextWithTheCause`.
