# K83: verify skipped live workers that took longer, and reported no damage

**Found by** an independent model tester (search).

**Symptom.** After workers were added, the old ones held most of the bytes. `verify` replied `damaged_replicas: []` although one of their replicas was corrupt, and always 503 for a dataset with labels.

**Cause.** The check of the files used the best-effort broadcast, which stops waiting at five times the median duration. A worker without a reply counted as having no damage.

**Fix.** `ReplicaSurvey` waits for every worker that the leader does not count as down, up to the call's timeout of 30 minutes. The report names the others in `unchecked_workers`.

**Cost.** `verify` takes as long as its slowest live worker.

**Tests.** `VerifyTest.waitsForALiveWorkerThatIsFarSlowerThanTheOthers` and `namesAWorkerThatIsDown`.
