# K145: `--skip-imported` appended an edited file beside its backup

**Found by** an independent model tester (connectors). **Fixed.** A regression of [K120](K120-skip-imported-regressions.md), in no release.

**Symptom.** `day1.csv` was imported, copied to `day1 - Copy.csv`, and then sorted or rounded. The next import stored all its rows again.

**Cause.** A new file at a held path passed if the command had the held contents under another name, which was taken for log rotation.

**Fix.** The exemption is removed, with the field `last_renamed_file_id` that served only it. Other contents at a held path are always refused, as in 0.3.0.

**Rejected.** Comparing the rows: a conversion of units or a repeated measurement leaves none equal. Comparing inodes or times: `sed -i.bak` renames the
original and creates a new file, exactly as rotation does.

**Cost.** After a rotation that reuses a path, the new file must be imported once without `--skip-imported`, as the refusal says.

**Tests.** In `RepeatedImportIT`: `editedFileIsRefusedBesideItsBackup` and `newFileAtThePathOfARenamedOneIsRefusedUntilItIsImported`.
