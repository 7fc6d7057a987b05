# K981: after a restore, the leader dropped a chunk that a late worker had just brought

**Found by** [the restore simulation](restore-simulation.md), in one of about 450 seeds.

**Symptom.** After the backup, all rows of a chunk were deleted and its workers were replaced. A pinned version still had the rows. After the restore and the removal of the old workers, the leader dropped
the chunk and retired all versions, 1.7 s after a holder had registered. No command asked for that, and `--discard` could no longer return the rows.

**Cause.** The holder's report ended the wait for added workers. The leader still took the chunk as lost, from its listed replicas, and a lost deletion that covers a chunk counts as its erasure.

**Fix.** The leader confirms a loss as the decision does, and for both a file is lost only if no running worker can read it. The workers that do not run cannot hold all its replicas, or both would wait.

**Wrong guess.** Two scripted tests with late workers passed without the fix, on 3 and 10 seeds, because the leader's retry must fall into about one second. The test now delays the listing of the copies.

**Cost.** About 3 s per batch of chunks that the leader recovers, and one request per worker for each lost file.

**Test.** `ChangedWorkersRestoreTest.movedChunkWhoseRowsAreAllDeletedKeepsItsVersion`, which fails on ten of ten seeds without the fix.
