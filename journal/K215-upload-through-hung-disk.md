# K215: a worker with a hung disk failed the uploads that it only had to forward

**Found by** an independent model tester (core), in [K194's fix](K194-new-calls-to-hung-disk.md).

**Symptom.** A worker whose fsyncs hung stayed ready, but each chunk upload through it got 503, "its disk hangs". Release 0.3.0 stored the chunk on other workers.

**Cause.** The storing worker pulls the rows from the receiver's heap. That call has the long timeout, by which K194 selects the calls to refuse.

**Fix.** Its handler is registered as one that does not use the disk, and is exempt.

**Cost.** None.

**Test.** `FailedDiskTest.workerWhoseFsyncHangsForwardsAnUpload` fails without the fix.
