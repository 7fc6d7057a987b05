# K164: compressing a dataset's first file lost the order of its axes

**Found by** an independent model tester, as a lead. **Fixed.** A gap of [K124](K124-unrecorded-names.md), in no release.

**Symptom.** Release 0.3.0 had recorded `mm,mm` as the names of a dataset. After its files were compressed with gzip, `--skip-imported` failed on a held file with another column
order. If all held files had the same order, a new file with another one was stored swapped.

**Cause.** Only the first file supplies the real names, and it was sought only at its recorded path.

**Fix.** `UnrecordedNames` also tries that path with `.gz`, and the file of the command that was skipped as the first one. Each must start with the stored first chunk.

**Cost.** Up to two more headers are read by an import with unrelated names.

**Test.** `MixedReleaseImportIT.compressedFirstFileNamesTheAxes`.
