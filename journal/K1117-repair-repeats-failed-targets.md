# K1117: repair kept returning to workers that had failed

**Found by** the project's own test, after an unrelated change had altered its random numbers. **Fixed.**

**Symptom.** In `UnreachablePeersTest.replicaIsCopiedAfterAnyNumberOfFailedTargets`, a file stayed at two copies for the 600 simulated seconds of the test, although a connected worker was free.

**Cause.** [After six failed targets](K244-repair-target-without-peers.md), the leader drew each further one at random, and forgot the earlier draws. There were two candidates, and an attempt took 90 s.
It drew the isolated one six times in a row, as one run in 64 will.

**Fix.** Each file orders the workers by a hash, and takes the successor of the target that has failed. That needs no state, survives an election, and tries each of N candidates within N attempts.

**Test.** That test, unchanged, which failed with its usual seed before the fix.
