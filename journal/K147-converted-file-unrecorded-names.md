# K147: `--skip-imported` refused a converted file with permuted columns

**Found by** an independent model tester (connectors), by reading the code. **Fixed.** A defect of [K124](K124-unrecorded-names.md), in no release.

**Symptom.** In a dataset with units as its names, a held file with another column order was refused as changed once it had been compressed or converted.

**Cause.** Its rows were compared with the stored checksums before the dataset's first file had supplied the column order.

**Fix.** `FileImport` selects the files again in that order.

**Cost.** Such a command compares its unmatched files twice.

**Test.** `RepeatedImportIT.firstFileNamesTheAxesAlthoughItsNamesWereNotRecorded`.
