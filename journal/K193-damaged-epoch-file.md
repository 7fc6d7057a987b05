# K193: a damaged `raft/epochs` undid a repeated forced recovery

**Found by** an independent model tester (storage). **Fixed.** No release had the file.

**Symptom.** After the recovery of [K116](K116-repeated-recovery-yields.md), one bit of `raft/epochs` flipped on the chosen coordinator before the others had rejoined. It could not vote, and
its message first advised an empty data directory, which would have lost acknowledged rows. Another forced recovery restored the cluster.

**Cause.** A damaged file was ignored, because polls restore it. No other coordinator knew its contents yet.

**Fix.** `RecordFile` writes a copy before the file itself, and restores a damaged file from it. That also covers the recovered position and the generations of replaced coordinators.

**Cost.** One more durable write whenever one of these three records changes. If both files are damaged, or the first is deleted, before another coordinator has polled, the recovery must still be forced again.

**Test.** `AbandonedRecoveryTest.supersededEpochsSurviveADamagedEpochFile`.
