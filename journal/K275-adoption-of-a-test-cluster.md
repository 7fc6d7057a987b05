# K275: the original workers adopted a test cluster

**Found by** an independent tester, on real processes without TLS. No release had it.

**Symptom.** The original coordinator was stopped, and the coordinator of a test restore ran at its address. `adopt` with the test cluster's id and, by mistake,
the original configuration moved all three original workers. They followed the test catalog and marked their files as orphaned, and the restarted original coordinator accepted no write.

**Cause.** `adopt` requires that a coordinator runs in the new cluster, but counted one with another `cluster.json`. Only that coordinator refused the request.

**Fix.** Such a coordinator does not count, so no node is changed. With TLS, the test cluster's certificate is from another authority, which has the same effect.

**Test.** `AdoptCommandTest`.
