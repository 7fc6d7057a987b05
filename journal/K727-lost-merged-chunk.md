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

**Cost.** While a version has the chunk, the list of files shows its rows under the first file.

**Test.** `LostFileTest.fileOfALostMergedChunkCanBeRemoved`, for the rows and for the column file.
