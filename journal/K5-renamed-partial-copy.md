# K5: `--skip-imported` appended a renamed partial copy

**Found by** the project's own records ([file-identity](file-identity.md)). **Fixed, except for reordered or largely deleted rows.**

**Symptom.** A file of 100 rows was appended beside a copy of its first 60 under another name, if the copy ended inside a number or came second. And if an earlier
release had recorded the name of a link, the link's new target was refused as a changed file.

**Cause.** The catalog has one checksum per chunk, which a shorter file or one wrong value cannot match. Recorded names were resolved with today's links.

**Fix.** `StoredRowCheck` reads the first row of every held file. If a new file starts with one of them, it compares up to 16 evenly spaced rows, which span at least
half of the shorter file. It refuses the file if four distinct rows match and none differs, or one of 16. A recorded link is no longer resolved if the command
has that file's contents under another name.

That first version missed a file whose first row had changed, or which had at most four rows. The check now also reads the middle row of every held file, or row 512 if that is earlier,
and seeks both anchors among the first 1,024 rows of a new file. A match aligns the files, and the samples start there. The common rows must be half of the shorter file,
because runs that start and end with the same reference rows overlap too. A file of at most four rows is compared whole, apart from its last value.

**Rejected.** A hash of the first rows in the fingerprint: it would protect only future imports, and change the keys of interrupted ones.

**What remains.** A renamed file whose rows were reordered, or which has lost both anchors. The stored checksums depend on each row's position, so
recognizing any overlap needs an index of all stored rows, or a read of all of them by every command. A version is no such index: it lacks the files since the last build.
A few equal values, such as one row of zeros, are no evidence of a copy.

**Cost.** A command with new files makes two row requests per held file, 16 at a time. It fails while the chunk of such a row is unreadable.

**Tests.** In `RepeatedImportIT`: `renamedPartialCopyIsRefused`, `renamedFileWithAnotherFirstRowIsRefused`, `renamedPartialCopyOfThreeRowsIsRefused`, `fileThatSharesOnlyItsFirstRowsIsAppended`,
`filesWithTheSameReferenceRowsAreAppended` and `newTargetOfARecordedLinkIsAppended`. `renamedFileWithReorderedRowsIsRefused` is expected to fail.
