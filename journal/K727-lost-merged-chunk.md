# K727: the files of a lost merged chunk cannot be removed

**Found by** an independent model tester (core).

**Symptom.** `remove-file` gets 503 on every attempt, and every build fails.

**Cause.** A file is split off before its removal, which reads the chunk. No command removes a merged record.

**Fix.** The error names the chunk and its files, and `remove-file --lost-chunk CHUNK` removes them all in one command, without reading the chunk. Each gets the state that its own removal would have given it,
so an unedited file can simply be imported again. Versions that have the chunk keep serving. This needs feature level 2.

| Option | Verdict |
|---|---|
| Split in the catalog alone | Needs the checksum of each piece, which the record has only for an unedited, named file of one chunk |
| Remove all files whenever the split fails | A stopped worker would cost files that the operator has not named |
| A plain flag | A merge between the error and the command could add files |
| **The operator names the chunk** | Chosen |

**Removing one file alone** was examined again, and no safe way was found:

| Option | Why it fails |
|---|---|
| Hide the file's rows as a deletion does | That needs their part of the chunk's checksum. It hashes each row with its offset in the merged chunk, so the file's own checksum does not give it |
| Split in the catalog, even for unedited files | The pieces' file checksums are unknown, so nothing could restore them, and the merged chunk would be deleted from a disk that returns |
| Remove all files once every member denies having the chunk | A removed worker or a copy of a disk can still have it, so unnamed files would go because they were not seen |
| Acknowledge each removal, and apply them once all files are named | The reply would claim a removal that a returning chunk undoes |

**Cost.** While a version has the chunk, the list of files shows its rows under the first file.

**Tests.** `LostFileTest.fileOfALostMergedChunkCanBeRemoved`, for the rows and for the column file; both fail if the option is ignored. `oneFileOfALostMergedChunkCanBeRemovedAlone` is expected to fail.
