# K74, the server's part: a worker with a hung disk committed a change and never replied

**Found by** an independent model tester (review).

**Symptom.** `dataset generate` through a worker whose fsync hung committed its rows, and had not ended after 150 s.

**Cause.** The request's own thread wrote and fsynced the audit entry before the reply, without a timeout.

**Fix.** Each audit file has a writer thread, and only that touches the disk. A request waits for it for 5 s at most, and later requests do not wait until the stalled write has ended. The entries stay in the queue, and are written if the disk recovers. Changes are not refused on such a node: they are stored by the coordinators and by other workers, and the log promises never to fail a request.

**Cost.** If an fsync takes over 5 s, the reply precedes the entry.

**Test.** `AuditLogTest.flushReturnsWhileTheDiskHangsAndLosesNoEntry`.
