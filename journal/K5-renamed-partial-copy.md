# K5: `--skip-imported` appended a renamed partial copy

**Found by** the project's own records ([file-identity](file-identity.md)). **Fixed, except for a changed first row.**

**Symptom.** A file of 100 rows was appended beside a copy of its first 60 under another name, if the copy ended inside a number or came second. And if an earlier
release had recorded the name of a link, the link's new target was refused as a changed file.

**Cause.** The catalog has one checksum per chunk, which a shorter file or one wrong value cannot match. Recorded names were resolved with today's links.

**Fix.** `StoredRowCheck` reads the first row of every held file. If a new file starts with one of them, it compares up to 16 evenly spaced rows, which span at least
half of the shorter file. It refuses the file if four distinct rows match and none differs, or one of 16. A recorded link is no longer resolved if the command
has that file's contents under another name.

**Rejected.** A hash of the first rows in the fingerprint: it would protect only future imports, and change the keys of interrupted ones.

**What remains.** A renamed file whose first row differs, or which has at most four rows. Recognizing any overlap needs an index of all stored rows.

**Cost.** A command with new files makes one row request per held file, 16 at a time. It fails while the first chunk of a held file is unreadable.

**Tests.** In `RepeatedImportIT`: `renamedPartialCopyIsRefused`, `fileThatSharesOnlyItsFirstRowsIsAppended` and `newTargetOfARecordedLinkIsAppended`.
`renamedFileWithAnotherFirstRowIsRefused` is expected to fail.
