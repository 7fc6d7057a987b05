# K1101: an unchanged CSV copy of a corrected and removed Parquet file restored the old values

**Found by** an independent model tester (changes). It is a remainder of [K1023](K1023-corrected-copy-with-more-columns.md).

**Symptom.** The copy was appended as the corrected version if another column had an empty string, or timestamps that are declared `:string`.

**Cause.** Another column digest counted as evidence of a correction, but those values [depend on the format](one-value-conversion.md#what-still-depends-on-the-format).

**Fix.** `FileColumnKeys` also has the extension of the files, and a corrected version must have the same. The record is unreleased, and needs feature level 2.

**Wrong guess.** Comparing with the name of the removed file: the removal drops that name, since a path can name a person.

**Cost.** The corrected version needs `--allow-duplicates`, which the refusal names, if it or a later file of the dataset has another extension.

**Replaced.** A copy with the same extension and a respelled value was still appended. [K1023](K1023-corrected-copy-with-more-columns.md) now compares the values, and the record of extensions is gone.

**Test.** `ReturningFileTest.copyInAnotherFormatIsNoCorrectedVersion`, which failed before.
