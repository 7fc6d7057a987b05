# K733: the documented restore served deleted rows unasked

**Found by** an independent model tester (recovery).

**Symptom.** An operator who had deleted rows since the backup followed the manual, and gave every worker its copy. Queries returned the deleted rows and old values, without `recovery_required`.

**Cause.** The step said to use the copies if "data was deleted". It meant deleted datasets and removed files, whose chunks only the copies have. But the edit files in the present directories are the only record of later
row deletions, and replacing the directories discarded them.

**Fix.** A worker keeps its directory, and gets only the files that it lacks. Stored files are immutable and named by their contents, so that is safe, unlike copying the markers beside them. All workers are stopped
first, because one that still has the newer catalog would delete the added files. The manual also says what no procedure can change: if all directories are lost, the later deletions are lost with them.

A command that merges a copy was rejected, since `cp -n` does it.

**Check.** On three workers, a dataset was deleted, and rows of another deleted and corrected, after the backup. With the new step the first dataset answered again, the second asked for a decision, and `--apply` kept both edits.
