# K201: every query timed out on a worker whose hung disk blocked a manifest

**Found by** a model that tried a lead from earlier testing.

**Symptom.** A worker restarted while its reads hung. It reported itself as ready, and its queries got 503 after 30 s, although the other nodes had all files.
In the simulation the same happened after a new version was committed while a worker's fsyncs hung.

**Cause.** All queries of a version share one load of its manifest, and that waited for the local disk in three places: in a call of the node to itself, which
[K176's check](K176-calls-to-hung-disk.md) did not end, since a node without heartbeats does not learn that it is down; in the check of the file after that call had failed; and in the write of a fetched copy.

**Fix.** A call of a node to itself fails once its own disk counts as hung, and the check is such a call too. A load waits 10 s at most for the write of its copy.

**Cost.** While four such writes are unfinished, a node stores no copy of further manifests that it loads. Their three replicas are not affected.

**Tests.** In `FailedDiskTest`, `workerWhoseReadsHangLoadsTheManifestFromAnotherNode` and `workerWhoseFsyncHangsLoadsTheManifestOfANewVersion` fail without the fix.
