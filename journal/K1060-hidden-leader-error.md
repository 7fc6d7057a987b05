# K1060: `node add` answered "no leader" although the leader had replied

**Found in** a failure of `ForcedRecoveryIT`, and then by reading. **Fixed.**

**Symptom.** "no leader is available: coordinator-2 is not the leader", while the leader was refusing the addition for a reason of its own.

**Cause.** A node tries the coordinators in turn for 8 s, and reported the last error, which is usually a follower's. That held for every call that a leader refuses with 503.
The leader also prefixed each failure of the addition with "the leader lost its majority".

**Fix.** If the node's heartbeats reach a leader, it reports the last error of that address. The addition names its own cause, such as a coordinator that is not running.

**Rejected.** Recognizing a follower's refusal by its text, or by a new error code, which 0.5.0 does not send.

**Cost.** None; codes and retries are unchanged.

**Test.** `NodeRemovalTest.failedAdditionOfAVoterReportsTheErrorOfTheLeader`, which fails without the fix.
