# K727: the files of a lost merged chunk cannot be removed

**Found by** an independent model tester (core).

**Symptom.** `remove-file` gets 503 on every attempt, and every build fails. Open.

**Cause.** A file is split off before its removal, which reads the chunk. No command removes a merged record.

**Options, none built.** A split in the catalog alone needs the checksum of each piece. The record has that only for an unedited, named file of one chunk.
Removing the whole record takes files that the operator has not named, and discards rows that a returning disk could restore. It needs an explicit option and a new command.

**Test.** `LostFileTest.fileOfALostMergedChunkCanBeRemoved` is expected to fail.
