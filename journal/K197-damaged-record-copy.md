# K197: a damaged copy of a Raft record was never rewritten

**Found by** reading the fix of [K193](K193-damaged-epoch-file.md). **Fixed.** No release had the files.

**Symptom.** `raft/epochs.copy` is damaged, the coordinator restarts, and `raft/epochs` is damaged at any later time. The record is then lost as in K193.

**Cause.** A start read the copy only if the file itself was damaged, and the epochs change only with a forced recovery.

**Fix.** `RecordFile` reads both at each start, and rewrites a damaged or missing copy.

**Cost.** Three small reads per start. Damage to both files between two starts still loses what no other coordinator knows.

**Test.** `RecordFileTest`.
