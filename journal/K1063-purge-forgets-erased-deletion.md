# K1063: after a purge, a second restore served erased rows

**Found by** an independent model tester (operator). **Fixed.**

**Symptom.** Rows were deleted and erased after a backup. It was restored, with `recover-deletions --apply` and `orphan purge --all`. A second restore, in which one worker got its old copy, served the rows, also after `--apply`.

**Cause.** A decision repeats an edit only on rows that still exist. For rows that were already compacted, the orphaned edit file stayed the only record, and the purge deleted it. The copy then supplied the old chunk.

**Fix.** A purge first archives each committed edit file without its values, as [K880](K880-restore-of-deleted-dataset.md) does for a deleted dataset. A later catalog that has not decided about it gets it back as an orphaned file.
It needs no message, so it works at feature level 1.

| Option | Verdict |
|---|---|
| The repeated deletion lists all ids | Covers neither `--discard` nor corrections |
| Never purge edit files | The values of corrections would stay, and the files would block `node remove` |
| Archive whole corrections without values | Rows whose correction the decision has repeated would count as missing. The archive therefore has only the rows whose values were already folded |

**Cost.** The ids stay on the holders for good. A worker with a full disk keeps the edit file until the purge is repeated. As in K880, archives are not repaired, and release 0.5.0 writes none.

**Test.** `PurgedEditsTest`. Its cases with an erasure fail without the fix.
