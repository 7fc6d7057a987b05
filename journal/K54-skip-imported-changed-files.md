# K54: `--skip-imported` misjudged changed and unchanged files

**Found by** an independent model tester (clients).

| Symptom | Cause | Fix |
|---|---|---|
| A file with a corrected header counted as held | Rows were also compared in the file's own column order | Only with files that have no content fingerprint, which release 0.1.0 and the clients store so |
| The same bytes, now with labels, counted as held | Missing labels counted as equal | A present file must have the labels that the command reads |
| A file that was emptied, or overwritten with another held file, was skipped | Paths were compared only for new files | Every input is checked. It passes if the command still has the held contents under some name, so files may exchange their names. A new file at the old path is refused ([K120](K120-skip-imported-regressions.md)) |
| A changed `link/../1.csv` was appended | `..` was removed before links were resolved | `LocalFile.normalizePath` resolves a link before its parent |
| A header-only file was refused from the second night on | Only new files supplied known headers | The skipped files are opened until one has that header |
| A new file was refused for an integer column of the dataset | A second inspection lacked the dataset's names | There is no second inspection |
| A `.u8bin` file that was renamed to `.i8bin` counted as held | The fingerprint does not cover the format | The formats of the two names must agree |

**Cost.** A nightly command resolves the names of the held files that it does not find again, even if it has no new file. Stored fingerprints are unchanged.

**Tests.** In `RepeatedImportIT`: `changedFileIsRefusedAlthoughItHasNoNewRows`, `labelsThatTheDatasetLacksAreRefused`, `fileWithOnlyTheHeaderOfAHeldFileIsSkipped`,
`integerColumnsOfTheDatasetNeedNoOption` and `sameBytesInAnotherFormatAreRefused`. `InputLocationsTest.parentOfALinkIsTheParentOfItsTarget`.
