# K17: no leader with slow fsyncs

**Found in** the project's own records; [coordinator-rejoin.md](coordinator-rejoin.md#slow-fsyncs) has the measurements.

**How it showed.** With 1 s per fsync on all coordinators, a new cluster had no leader after 150 s.

**Cause.** A vote takes three fsyncs in sequence, and the election timeout was fixed at 1 to 2 s.

**Fix.** Each member times three durable writes of its term at its start, and polls carry the shortest. The lower bound of the election timeout
is three times the slowest member's, between 1 and 30 s. Heartbeats keep their interval, because members that started at other times may have
shorter timeouts.

That left disks that slow down after the start. A member that has seen no leader for five polls now measures again (`TermWriteProbe`), and each member without a
leader raises its timeout to match. A slow member repeats the measurement every minute, so the timeout falls again. Ratis 3.3.1 keeps the timeout in final fields, which
`ElectionTimeout` sets by reflection.

**Rejected.** Restarting the Raft server with a longer timeout. A start needs replies from 3 of 3, so after the loss of the leader neither survivor would return.

**Unexplained.** The one first start without a leader in CI left no log, so its cause is still unknown.

**Cost.** Six more fsyncs per start. While one disk needs over 250 ms per fsync, failover is slower in proportion. The first election after a slowdown to 2.1 s per fsync took
29 s (one run). An upgrade of Ratis must keep the two fields; every member fails at once without them.

**Test.** `SlowCoordinatorDiskIT`. Its first version, with 1 s, passed without the fix, because the fault library does not delay the two
directory fsyncs. With 2.1 s it times out without the fix. `electsLeaderAfterFsyncsHaveSlowedDown` covers the later slowdown.
