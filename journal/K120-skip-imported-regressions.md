# K120: `--skip-imported` appended a held file and refused new ones

**Found by** an independent model tester (formats). **Fixed.** The first two cases were in no release.

**Duplicates.** Release 0.3.0 stored a file by position because it missed its header. Once compressed, the file was appended again, since its rows are now read in another order.
A new file is now also compared in its own column order, and refused on a match: the stored rows are probably the wrong ones. This costs one more read of a chunk if a held file has the same row count.

**Reference rows.** A new file was refused as a partial copy because it shared its first 8 rows with a held file of 15, and only those were sampled. If the samples span at most 64 rows,
one of the two rows before the shorter file's last must now match too. A renamed copy of at most 128 rows in which both differ counts as new.

**Rotation.** After `current.csv` was renamed, a new `current.csv` was refused. It now passes if the command has the latest held file of that path under another name.
Changing only the command failed, because the commit refuses a held name too. That guards against two concurrent imports, and `allow_duplicates` would
turn off the guard for all files. The new optional field `last_renamed_file_id` exempts only the files that the command has seen, so the commit still refuses a name
that was added meanwhile. Log entries without it replay as before.

**Tests.** In `RepeatedImportIT`: `renamedFileThatIsHeldInAnotherColumnOrderIsRefused`, `fileThatSharesReferenceRowsWithAShortFileIsAppended` and
`newFileAtThePathOfARenamedOneIsAppended`. `RepeatedImportTest.commitExemptsOnlyRenamedFilesFromTheCheckOfNames` covers the concurrent import.
