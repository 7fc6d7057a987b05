# K5: `--skip-imported` appended a renamed partial copy

**Found by** the project's own records ([file-identity](file-identity.md)). **Fixed, except for excerpts and some reordered copies of another length.**

**Symptom.** A file of 100 rows was appended beside a copy of its first 60 under another name, if the copy ended inside a number or came second. And if an earlier
release had recorded the name of a link, the link's new target was refused as a changed file.

**Cause.** The catalog has one checksum per chunk, which a shorter file or one wrong value cannot match. Recorded names were resolved with today's links.

**Fix.** `StoredRowCheck` reads the first row of every held file. If a new file starts with one of them, it compares up to 16 evenly spaced rows, which span at least
half of the shorter file. It refuses the file if four distinct rows match and none differs, or one of 16. A recorded link is no longer resolved if the command
has that file's contents under another name.

That first version missed a file whose first row had changed, or which had at most four rows. The check now also reads the middle row of every held file, or row 512 if that is earlier,
and seeks both anchors among the first 1,024 rows of a new file. A match aligns the files, and the samples start there. The common rows must be half of the shorter file,
because runs that start and end with the same reference rows overlap too. A file of at most four rows is compared whole, apart from its last value.

That still missed a sorted or shuffled copy. The check now seeks both anchors in the whole new file, and if it finds them, 16 evenly spaced rows of the held file. It refuses the file if all occur,
and three quarters of them exactly once: with few distinct rows, unrelated files contain each other's rows, but repeatedly. It reads a file whole only if that fits one chunk or
has the row count of a held file, since the command would otherwise read everything that `--on-workers` is meant to spare it.

**Rejected.** A hash of the first rows in the fingerprint: it would protect only future imports, and change the keys of interrupted ones.

**What remains.** A reordered copy of fewer than 4 rows, or of fewer than 16 if it has grown: so few samples can match by chance. A renamed file that has lost both anchors, and a reordered one that has lost a sampled row, is shorter, or is longer and exceeds a chunk. More anchors would
narrow that, at one request per held file each, but an excerpt can lie between any two. The stored checksums depend on each row's position, so
recognizing any overlap needs an index of all stored rows, or a read of all of them by every command. A version is no such index: it lacks the files since the last build.
A few equal values, such as one row of zeros, are no evidence of a copy.

**Cost.** A command with new files makes two row requests per held file, 16 at a time. It fails while the chunk of such a row is unreadable.
It parses small new files once more, and so every new file with the row count of a held one, in one thread and also with `--on-workers`.

**Tests.** In `RepeatedImportIT`: `renamedPartialCopyIsRefused`, `renamedFileWithAnotherFirstRowIsRefused`, `renamedPartialCopyOfThreeRowsIsRefused`, `fileThatSharesOnlyItsFirstRowsIsAppended`,
`filesWithTheSameReferenceRowsAreAppended`, `newTargetOfARecordedLinkIsAppended`, `renamedFileWithReorderedRowsIsRefused`, `renamedFileWithShuffledRowsIsRefused` and
`filesWithFewDistinctRowsAreAppended`. `renamedExcerptIsRefused` and `reorderedCopyOfAShortFileIsRefused` are expected to fail.
