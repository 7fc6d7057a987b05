# K194: a build that needed a hung disk held up other datasets

**Found by** an independent model tester (storage), in [K176's fix](K176-calls-to-hung-disk.md).

**Symptom.** Two replicas of a chunk were corrupt, and the third was on a disk that hung. The build gave no waiting reason for 127 s. After 200 s another dataset's build
was still queued, and `verify` had not replied.

**Cause.** Each new call to that worker took 30 s to fail, and the callers retry.

**Fix.** While its disk probe is overdue, a worker at once refuses the calls that have the long timeout, and their callers treat it as unreachable. Only the worker itself can tell
a hung disk from a lost connection to the leader. Searches have short timeouts, and still reach it.

**Cost.** None beyond the worker's counting as down.

**Test.** `FailedDiskTest.buildSoonReportsThatItWaitsForTheLastReplicaOnADiskThatHangs` fails without the fix.
