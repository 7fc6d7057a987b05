# K13: a cut-off node answers from an older version without a time bound

**Found in** the project's own records ([stale-reads.md](stale-reads.md)). A time bound contradicted another promise, as shown below for release 0.4.0. **Fixed** by narrowing that promise: see [read-lease](read-lease.md).

**How it shows.** A worker that is cut off from all nodes, and holds the chunk, returns a row of a dataset that was deleted ten minutes before.

**What the answer is.** It is exactly that of the version and the generation that it names, and `min_version` and `known_generation` exclude it. A node
that reaches any informed peer catches up through gossip. A node that reaches none can answer only from its own files.

**Failed attempt.** A lease: `CatalogReader` refused every read 60 s after the last reply of a leader. The stale read ended, and three cases of
`MissedActivationTest` failed, in which workers must serve through a 70 s outage of the coordinators. A longer lease only moves that failure.

**Why no bound exists.** Take one coordinator and three workers, so that worker W holds every file. In run A the coordinator and the other two workers
are down for a day. Running nodes must serve without coordinators, and with two workers down, so W must answer. In run B only W is cut off for that
day, and a version is published. W receives the same messages in both runs, none, and so answers in B from the older version. Renewing the lease through
a majority of the nodes fails in run A too. Letting the publication or the deletion wait for W breaks the promise that builds commit with one worker cut off.

**Test.** `RecreatedDatasetTest.cutOffWorkerRefusesTheDeletedDatasetWithinTenMinutes`.
