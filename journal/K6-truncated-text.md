# K6: a CSV file that is cut inside its last number

**Found by** the project's own records. **Partly fixed; no fix exists for the rest.**

**Symptom.** The last row is stored with a wrong value, such as 0.3 for 0.375, or 1.5 for 1.5e-03.

**Cause.** Delimited text has no length and no end marker.

**Fix.** `TruncationCheck` refuses a file that ends without a line break if at least 20 earlier rows prove the last one incomplete. Either all of them
have every column and the last one does not, or the last column has a fixed format (equal lengths, and a trailing zero somewhere) that only the last number
falls short of. That covers `numpy.savetxt`, `float_format` and `printf`.

**What cannot be fixed.** With shortest decimals, as pandas writes by default, `0.25,0.4731` cut from `0.25,0.47318864` has the same bytes as the complete
file of a program that joins its lines with line breaks and whose last value is 0.4731. Text that is cut between rows, or gzip between members, equals the
complete file of fewer rows. No reader can accept one and refuse the other.

**Rejected.** Refusing every file without a final line break, or one whose last number is the shortest of its column: both refuse valid, ordinary files.

**Cost.** One comparison per row, while the format is fixed.

**Tests.** `TextRowsTest.refusesTextWithTheCause` and `readsCompleteLastRow`; `refusesCutInsideNumberOfVariableLength` is expected to fail.
