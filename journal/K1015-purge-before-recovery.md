# K1015: after a restore, a purge or a build overtook the recovery of merged files

**Found by** an independent model tester (operator), with 900 small files that the lost history had merged.

**Symptom.** The leader recovers such files from the orphaned merged chunk in the background, eight per worker in a batch, which took minutes.

- The manual said to run `verify` or a build before a purge. A build committed from the previous version's files within 7 s, and the purge then deleted the only copy of the labels and attributes of 70 files. **That loss was permanent.**
- Without a previous version, a build failed after 30 s for rows that were recovered 11 s later. Its error advised to remove the file.

**Cause.** Both took the decision about lost edits for the end of the recovery. A restore without a lost edit has no such decision at all.

**Fix.** A purge gets 503 while one of its chunks spans ids of an older listed chunk of which a file has no readable replica. It asks the replicas, so it needs no report to have arrived.
A build does not fail for lost input while the orphaned files can replace a lost chunk of its dataset. Both work at feature level 1.

| Option | Verdict |
|---|---|
| `recover-deletions` recovers every chunk before it returns | Covers only a restore with lost edits, and the request would take minutes |
| The workers spare the successors silently, as during an undecided edit | They cannot know whether other workers have the listed files |

**Cost.** A purge lists the orphaned files once more, and reads the chunks that its files have replaced. It waits for stopped workers that hold all replicas of one.

**Tests.** `SlowChunkRecoveryTest`.
