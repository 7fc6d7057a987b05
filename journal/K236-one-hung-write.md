# K236: one hung fsync stopped all repair on its worker

**Found by** an independent model tester (core).

**Symptom.** The fsync of one fetched chunk hung, while the rest of that disk worked. The file was still under-replicated after 100 s, and the worker fetched no other replica.
It stayed `alive` and logged nothing. Release 0.3.0 does the same.

**Cause.** [K200's monitor](K200-one-file-hangs.md) recorded only reads, and a repair pass waits for all of its fetches.

**Fix.** `MonitoredDisk` also records the creation, writes, fsync and close of a new file, renames, deletions and directory syncs. While one is overdue, the worker counts as down.

To spare a slow disk, their timeout is 60 s, twice that of a read, plus 1 s per MiB of the new file for a write, fsync or close. Its clock advances only between probes,
so at least twelve later probes, each with its own fsync, finish before an operation is overdue.

**Cost.** As for K200, one hung call takes its whole worker out until it returns. So does a deletion that takes over 60 s. A hung fsync of a 1 GiB file is noticed only after 18 minutes.

A cluster of up to three workers has no other worker for the replicas, so imports get 503 and builds wait until the call returns or the worker restarts. With one worker, `verify` gets 503 too.
An independent model tester (disks) showed this with one and with three workers, for the fsync of an abandoned upload. Before the fix, all three continued under that fault.
Not tried: a repair pass that stops waiting for an overdue fetch, while its worker stays alive.

**Directory calls,** found by the same tester. One hung listing of `blobs` stalled repair, another worker's drain and deletions, without a warning. Listings and free space queries are now recorded too, with the timeout of 60 s.
The tester's case kills one of five workers and drains another, so it still cannot finish: two workers remain for three replicas. With six workers it passes.

**Tests.** `FailedDiskTest.replacesAReplicaIfOneWriteOfItsRepairHangs` fails without the fix. `MonitoredDiskTest.timeoutOfAnFsyncGrowsWithTheFileSize` guards against false alarms.
`FailedDiskTest.replacesAReplicaIfAListingOfItsDirectoryHangs` and `MonitoredDiskTest.recordsListingsAndFreeSpaceQueriesUntilTheyReturn` cover the directory calls.
