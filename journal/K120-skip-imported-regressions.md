# K120: `--skip-imported` appended a held file and refused new ones

**Found by** an independent model tester (formats). **Fixed.** The first two cases were in no release, and the third is intended.

**Duplicates.** Release 0.3.0 stored a file by position because it missed its header. Once compressed, the file was appended again, since its rows are now read in another order.
A new file is now also compared in its own column order, and refused on a match: the stored rows are probably the wrong ones. This costs one more read of a chunk if a held file has the same row count.

**Reference rows.** A new file was refused as a partial copy because it shared its first 8 rows with a held file of 15, and only those were sampled. If the samples span at most 64 rows,
one of the two rows before the shorter file's last must now match too. A renamed copy of at most 128 rows in which both differ counts as new.

**Rotation.** After `current.csv` is renamed, a new `current.csv` is refused. Letting it pass if the command had the held file under another name
duplicated edited files, and was undone: see [K145](K145-edit-beside-backup.md).

**Tests.** In `RepeatedImportIT`: `renamedFileThatIsHeldInAnotherColumnOrderIsRefused` and `fileThatSharesReferenceRowsWithAShortFileIsAppended`.
