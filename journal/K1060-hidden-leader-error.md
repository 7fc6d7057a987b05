# K1060: `node add` answered "no leader" although the leader had replied

**Found in** a failure of `ForcedRecoveryIT`, and then by reading. **Fixed.**

**Symptom.** "no leader is available: coordinator-2 is not the leader", while the leader was refusing the addition for a reason of its own.

**Cause.** A node tries the coordinators in turn for 8 s, and reported the last error, which is usually a follower's. That held for every call that a leader refuses with 503.
The leader also prefixed each failure of the addition with "the leader lost its majority".

**Fix.** If the node's heartbeats reach a leader, it reports the last error of that address. The addition names its own cause, such as a coordinator that is not running.

**Rejected.** Recognizing a follower's refusal by its text, or by a new error code, which 0.5.0 does not send.

**Cost.** None; codes and retries are unchanged.

**Test.** `NodeRemovalTest.failedAdditionOfAVoterReportsTheErrorOfTheLeader`, which fails without the fix.

## The failure of `ForcedRecoveryIT`

It failed once, at a machine load of about 400, in the last `node add`. Its node logs were overwritten, so the cause is inferred. That command follows the start of all three coordinators at once,
and its default timeout of 60 s must cover their start and an election. The test's other waits have 180 s.

The test passed on one core, and on one core beside six busy loops. In the second run, the coordinators needed about 40 s until their ports opened, and 26 s more for a leader (measured). In a full CI run, the election took 9 s.
No deadlock was found by reading. The test is unchanged; a repetition would now show whether a leader existed.
