# K127: `--skip-imported` and query files refused a header that the dataset's names identify

**Found by** an independent model tester (connectors). **Fixed.** A regression of [K97](K97-units-replace-header.md) and [K120](K120-skip-imported-regressions.md), in no release.

**Symptom.** A file with a title of one word per column was refused as a query file, and by `--skip-imported` if a held file had its row count. A plain import accepted it.
The advice for query files named options that only imports have.

**Cause.** Both opened the file once without the dataset's names: to compare it in its own column order, and to learn whether it has names.

**Fix.** The comparison keeps the names for selecting the header, without reordering. Ignoring its refusal would have let a duplicate pass. A refused query file is read again with the names,
and the advice names the options for queries.

**Cost.** Reporting an invalid CSV query file needs a leader.

**Tests.** `RepeatedImportIT.namesOfTheDatasetSelectTheHeaderOfANewFile` and `InputOptionsTest.namesOfTheRowsSelectTheHeaderOfQueries`.
