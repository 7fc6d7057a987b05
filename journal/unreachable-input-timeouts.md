# A build with unreachable input did not say why for ten minutes

**Found by** the simulation's check `build-says-why-it-waits`, in 2 of 60 seeds.

**How it showed.** All replicas of a chunk were cut off. The build stayed in phase `scan` without a `waiting_reason` for 600 s.

**Cause.** Each call to such a worker takes the liveness timeout of 5 s. Aggregators and relays report that as an ordinary error, so every level above repeats
it for its substitutes and halves. One of those seeds took 144 s before `Scatter` began to bisect hedged calls.

**Fix.** `PartitionOwners` throws at once for a partition whose replicas the leader has all declared down, and names them. A check in `ReduceTree`
alone was not enough: the two-hop shuffle nests its pulls in the same way.

**Cost.** A build also waits if all three replicas have lost only their connection to the leader.

**Test.** `SimulationTest.fixedSeedsPassEveryCheck`.
