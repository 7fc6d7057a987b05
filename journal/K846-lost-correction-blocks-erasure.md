# K846: after the loss of a correction's file, no erasure of its dataset completes

**Found by** the test of the recovery from [K844](K844-lost-edit-file.md). Open.

**Symptom.** The corrected file is removed and a build has committed, but `pending_row_count` does not reach 0.

**Cause.** An edit is released only once its file has been rewritten without its values, and later edits wait for it. `EditMerger` cannot read the lost file.

**Why it is open.** An empty replacement would drop the ids that protect a restored catalog, and any deletions that were merged into the file. That needs an operator's decision, for which there is no command.

**Test.** `LostFileTest.erasureCompletesOnceNoChunkNeedsALostCorrection` is expected to fail.
