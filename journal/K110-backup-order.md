# K110: a backup that copied the workers first restored to a dataset that neither answered nor built

**Found by** an independent model tester (operator).

**Symptom.** With an import and a build between the copies of the workers and of the coordinators, the restored cluster became ready, gave 503 for queries, and
failed builds with the missing ids. No answer was wrong. In the other order it asked for a forced recovery and then answered exactly.

**Cause.** The manual had no backup procedure. The workers' copies lack the files that the later catalog lists.

**Fix.** [operations.md](../docs/operations.md#back-up-and-restore) has the procedure and the order. No code can mend the other order, because the rows are in no copy: that is the
state of [K4](K4-three-destroyed-disks.md), and the cluster reports it in the same way. The tester's script therefore still fails for that order.

A restore of all nodes leaves no trace of the later history, so the cluster cannot know that it is giving out ids and version numbers again. A forced recovery
skips them, as the procedure says; [K132](K132-restore-reuses-ids.md) covers a repeated restore.

**Cost.** None.

**Test.** `StoredReleaseIT` starts clusters from copies of stopped ones. `RestoredWorkersTest` copies running workers in both orders, and the wrong one is expected to fail.
