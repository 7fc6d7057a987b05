# K971: a search for the leader ended after one slow attempt

**Fixed.** Found by a scripted simulation, after an unrelated change had altered its schedule.

**Symptom.** A worker had committed a command through the new leader, and then answered 503, "no leader is available".

**Cause.** Its catalog update had gone to a follower, whose refusal took 10 s. The search ends after 8 s, so it tried no other coordinator, although the command had found the leader meanwhile.

**Fix.** If a concurrent call has reached a leader at another address, a search tries that address next, once, even after its timeout. Trying all coordinators regardless would multiply the time to fail in a partition.

**Cost.** One more attempt, only if a leader has just replied.

**Test.** `LostHistoryTest.commandAfterForcedRecoveryIsAnsweredFromTheNewHistory`, unchanged. It failed with seed 1, one of the seven that were tried.
