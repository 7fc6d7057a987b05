# K749: with one slow disk, every compaction batch was aborted as an idle import

**Found by** an independent model tester (disks).

**Symptom.** With 2.2 s per fsync on one worker, `compacting_row_count` did not fall in 300 s. The leader logged "its client sent nothing for 2 minutes" for each attempt.

**Cause.** The files of a rewrite belong to an import that records no chunk, so `ImportSupervisor` saw no activity and aborted it with all finished work. The batch size was
assumed to keep a batch below the timeout.

**Fix.** Every user of `EditCommands.createOwner` renews its import every 15 s while it works, through `ImportKeepalive`: compactions, splits and recoveries of chunks,
edit files, and merges, which already did. The import of a node that ends still expires, and each call of a rewrite has its own timeout. The message exists since 0.5.0.

**Rejected.** Committing the finished chunks after a minute still fails if one chunk takes two.

**Cost.** One waiting thread per rewrite or edit. One thread still compacts all datasets, so a slow disk delays the others by its batches.

**Test.** `SlowRewriteTest`. Without the fix, the erasure makes no progress in 600 simulated seconds.
