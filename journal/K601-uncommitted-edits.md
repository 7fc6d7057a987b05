# K601: `recover-deletions --apply` repeated edits that were never committed

**Found by** reading the code, and reproduced by an independent model tester (recovery).

**Symptom.** A `replace_by` commit was refused or interrupted, or a deletion lost against a correction. After a recovery, `--apply` deleted their rows for good.

**Cause.** An edit file is stored before its command, and nothing on a worker told a failed attempt from a lost commit.

**Fix.** At feature level 2, a worker creates the empty file `tentative-<name>` before it stores the file of an unfinished edit. It removes the marker when it sees the commit, and does so
durably before it confirms the revision to the leader. A complete edit therefore has no marker on any holder that was running.

A decision skips a file whose reachable copies are all tentative. A silent worker may have seen the commit, so `--apply` then waits until it runs or is removed.
Such a file does not account for missing rows of a chunk either. At level 1, a file is skipped if the catalog shows that its own request has aborted it.

| Option | Verdict |
|---|---|
| Trust the state of the owner in the catalog | It is open if the coordinator died during the commit, and unknown if the attempt followed the backup. The leader also aborts an idle owner that the lost history has committed |
| Mark committed files instead | The files of 0.5.0 have no marker, and would all count as failed |
| Count the copies | Workers delete a failed attempt at once, but so does a destroyed disk |
| Leave tentative files out of the reports | A holder that crashed before the commit would let deleted rows be served while the other two are down |

**Cost.** Each holder creates and deletes one empty file per edit, with one more directory sync before the edit is complete.

**Remainder.** An edit is skipped although it was committed if all its holders stopped between storing the file and seeing the commit, and stayed down until the recovery.
Attempts from before `finalize-upgrade` have no marker.

**Tests.** `UncommittedEditTest.interruptedReplacementDeletesNoRow`, `decisionWaitsForAWorkerThatMayHaveSeenTheCommit` and
`refusedReplacementDeletesNoRowAtTheInitialFeatureLevel`.
`interruptedReplacementDeletesNoRowAtFeatureLevel1` shows the remainder at level 1, and is expected to fail.
