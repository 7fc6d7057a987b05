# K882: a drain made an uncommitted edit count as committed

**Found by** an independent model tester (restore), who tried to break the fix of [K601](K601-uncommitted-edits.md).

**Symptom.** A `replace_by` commit was interrupted, and the catalog recovered. After a drain of one holder of its edit file, `--apply` deleted the person's rows.

**Cause.** The drain copied the orphaned file without its `tentative-` marker, and one copy without a marker counts as a commit.

**Fix.** The copy request has the sender's state, and the receiver creates the marker before the file. The converse could lose a deletion, since the draining worker may be the only one that has seen the commit.
Such a worker now counts only committed copies, and its request removes the receiver's marker.

**Cost.** A message field of feature level 2.

**Two more ways to lose a marker**, found by reading. A worker with several data directories could lose the one with the marker and keep the file, so each directory now gets it, as it does
the markers of orphaned files. And step 3 of a restore copied tentative files without their markers; its command now omits them. Copying the markers too was rejected: it would undo a commit that the worker has seen since.

**Tests.** `UncommittedEditTest.drainDoesNotCommitAnInterruptedReplacement` and `drainKeepsACommitThatOnlyTheDrainingWorkerHasSeen`, and `TentativeEditsTest`. Each fails without its fix.
