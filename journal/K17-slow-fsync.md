# K17: no leader with slow fsyncs

**Found in** the project's own records; [coordinator-rejoin.md](coordinator-rejoin.md#slow-fsyncs) has the measurements.

**How it showed.** With 1 s per fsync on all coordinators, a new cluster had no leader after 150 s.

**Cause.** A vote takes three fsyncs in sequence, and the election timeout was fixed at 1 to 2 s.

**Fix.** Each member times three durable writes of its term at its start, and polls carry the shortest. The lower bound of the election timeout
is three times the slowest member's, between 1 and 30 s. Heartbeats keep their interval, because members that started at other times may have
shorter timeouts.

**Limit.** Ratis 3.3.1 keeps the timeout in a final field. Disks that slow down after the start keep their leader, but an election then needs a
restart of the coordinators. The one first start without a leader in CI left no log, so its cause is still unknown.

**Cost.** Six more fsyncs per start. If one disk needs over 170 ms per fsync at a start, failover is slower in proportion.

**Test.** `SlowCoordinatorDiskIT`. Its first version, with 1 s, passed without the fix, because the fault library does not delay the two
directory fsyncs. With 2.1 s it times out without the fix.
