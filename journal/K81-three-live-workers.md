# K81: with one of three workers down, the error advised deleting data

**Found by** an independent model tester (zones).

**How it showed.** In the documented example of three workers, an import with one down got "0 are available for 3 replicas ... add workers or delete data", and
a build waited with "too few workers are reachable".

**Cause.** Two workers cannot hold three replicas, and durability takes precedence. The messages treated that as a lack of space, and the documents did not state it.

**Fix.** The refusal and the waiting reason name the workers that are down, and advise starting or adding one. The examples have four workers, and the documents
state that writes need three live ones.

**Cost.** None.

**Test.** `SmallClusterTest.refusalAndWaitingReasonNameTheWorkerThatIsDown`.
