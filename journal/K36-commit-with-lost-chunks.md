# K36: an import was acknowledged although its chunks were lost

Found by an independent model tester (zones).

**How it showed.** `dataset import` was interrupted, the only worker got an empty disk, and the repeated command succeeded
with 2 of 40 chunks unreadable. A `generate` whose node was paused during the loss of three workers did the same.

**Cause.** An open import listed every recorded chunk as stored, and the commit checked no replica.

**Fix.** Before a commit, `ImportChecker` asks all holders to read their files, and waits until each file has one intact
copy. If all holders of a file deny it, `DropChunks` removes its rows and labels from the import, and the commit gets 409.
`dataset import` and `generate` then send the missing chunks within the same command. `DatasetImport` and Python fail, and
append nothing. If a holder is silent the reply is 503 and the chunk stays, so a restart does not end an import. The
commit command itself refuses a file whose holders were all removed after the check.

**Options.** The leader's heartbeats were the proposed source. They lag by a second or more, which every commit would have
to wait, and report a damaged file as present. Checksumming everything could exceed a client's request timeout on every
attempt, so a worker checksums for 10 s, in chunk order, and opens the remaining files to compare their sizes. Damage within
those files is found by the scrubber, like damage after the commit.

**Cost.** A commit rereads the import on each holder for up to 10 s, and is unavailable while all replicas of one of its
chunks are.

**Tests.** `UncommittedChunkLossTest` (absent rows, an inverted byte, absent labels, unreachable holders, a generation) and
`ImportRecoveryIT.chunkThatIsLostBeforeTheCommitIsSentAgain`.
