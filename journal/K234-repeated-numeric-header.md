# K234: a repeated header of numbers became a row

**Found by** an independent model tester (clients). **Fixed,** except where the header resembles the rows ([K7](K7-ambiguous-text.md)). Release 0.3.0 has it too.

**Symptom.** After `to_csv(mode="a")` or `cat`, each repetition of `,0,1,2,3` was stored as a vector, with status 0, and later ids shifted.

**Cause.** A repeated header was refused only because its names were no numbers.

**Fix.** `RepeatedHeaderCheck` refuses a row with the text of the header, if that has a word, an empty index field or at least eight fields, or if all other sampled rows have a fraction.

An independent model tester (readers) found another form. Without `--header`, an early repetition hid a header of wavelengths, so `NumericHeaderCheck` now omits repeated rows if most are
distinct (`refusesRepeatedWavelengthsWithoutAnOption`). That refused a trajectory that rests at its start, as another tester found, so it does not apply if the first two rows are equal.

**Rejected.** Refusing every equal row, since `0,1` is both pandas' header and an ordinary row of flags.

**Cost.** One string comparison per row of a file with such a header.

**Tests.** In `OrdinaryTextTest`: `refusesRepeatedHeaderOfNumbers` and `readsRowWithTheValuesOfTheHeader`. `refusesRepeatedHeaderAmongIntegers` is expected to fail.
