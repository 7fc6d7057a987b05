# K201: every query timed out on a node whose hung disk blocked a manifest

**Found by** a model that tried a lead from earlier testing, and by an independent model tester (core).

**Symptom.** A worker restarted while its reads hung. It reported itself as ready, and its queries got 503 after 30 s, although the other nodes had all files.
In the simulation the same happened after a new version was committed while a worker's fsyncs hung, and on a coordinator whose reads hung.

**Cause.** All queries of a version share one load of its manifest, and that waited for the local disk in three places: in a call of the node to itself, which
[K176's check](K176-calls-to-hung-disk.md) did not end, since a node without heartbeats does not learn that it is down; in the check of the file after that call had failed; and in the write of a fetched copy.

**Fix.** A call of a node to itself fails once its own disk counts as hung, and the check is such a call too. A coordinator has no disk probe,
so a load also waits 10 s at most for the read or the write of its copy, and then continues with the bytes of another node.

**Under load**, an independent model tester (storage) still saw the symptom: reads of labels had blocked all query threads, on which a manifest was also decoded.
The merging of large answers shared its threads with reads of index files in the same way. Both now run on threads that never read the disk.

**Cost.** While four such accesses are unfinished, a load neither reads nor stores a local copy. The three replicas of a manifest are not affected.
Decoding a manifest no longer counts against the processor share of cheap searches, and merging has its own thread pool.

**Tests.** In `FailedDiskTest`, `nodeWhoseReadsHangLoadsTheManifestFromAnotherNode`, `workerWhoseFsyncHangsLoadsTheManifestOfANewVersion`
and `workerWhoseSearchThreadsAreBlockedAnswersAQuery` fail without the fix.
