# K207: an empty field in quotes was dropped between spaces

**Found by** a model's [comparison with 0.3.0](import-compatibility.md), which has the bug too. **Fixed.**

**Symptom.** In `"" 0.5 1.5`, the first coordinate became the label, with status 0. The header `"" "x" "y"`, which R's `write.table` writes with `col.names = NA`, was refused or named the wrong columns.

**Cause.** `CsvRecords` merged runs of spaces by removing all empty fields.

**Fix.** It keeps those in quotes.

**Cost.** None.

**Test.** `OrdinaryTextTest`.
