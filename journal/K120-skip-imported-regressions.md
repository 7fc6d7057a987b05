# K120: `--skip-imported` appended a held file and refused new ones

**Found by** an independent model tester (formats). **Two of three cases are fixed.** Those two were in no release.

**Duplicates.** Release 0.3.0 stored a file by position because it missed its header. Once compressed, the file was appended again, since its rows are now read in another order.
A new file is now also compared in its own column order, and refused on a match: the stored rows are probably the wrong ones. This costs one more read of a chunk if a held file has the same row count.

**Reference rows.** A new file was refused as a partial copy because it shared its first 8 rows with a held file of 15, and only those were sampled. If the samples span at most 64 rows,
one of the two rows before the shorter file's last must now match too. A renamed copy of at most 128 rows in which both differ counts as new.

**Rotation, open.** After `current.csv` is renamed, a new `current.csv` is refused, with advice that also covers keeping both. The manual wrongly made an exception for it.
Letting the file pass in the command failed, because the commit refuses a held name too. That guards against two concurrent imports, and `allow_duplicates` would
turn off the guard for all files. Import such a file once without `--skip-imported`.

**Tests.** In `RepeatedImportIT`: `renamedFileThatIsHeldInAnotherColumnOrderIsRefused` and `fileThatSharesReferenceRowsWithAShortFileIsAppended`.
`newFileAtThePathOfARenamedOneIsAppended` is expected to fail.
