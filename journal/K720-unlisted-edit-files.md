# K720: a restore deleted every copy of the edit files that had moved

**Found by** an independent model tester (operator).

**Symptom.** All workers were replaced after the backup. A minute after the adoption, the new ones deleted both edit files, and the dataset became unreadable for good.

**Cause.** The restored catalog listed the files on the former workers, so the copies counted as surplus. Only chunks, label files and row files waited for a check of
the listed replicas. Repair could not list the new holders, because the catalog took no writes until the former workers were removed.

**Fix.** Edit files and codebook files have the origin `InputBlob`, so a copy of a listed one is deleted only after the leader has checksummed its replicas. A drain waits for the same check.

**Cost.** One more read of a small file whenever a replica moves.

**Not changed.** Surplus index files are still deleted without a check. They are rebuilt from the input, which the test waits for.

**Test.** `ChangedWorkersRestoreTest.unlistedLastCopiesOfEditFilesSurvive`.
