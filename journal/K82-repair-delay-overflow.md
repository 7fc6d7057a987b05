# K82: a large repair delay left no leader

**Found by** an independent model tester (operator).

**How it showed.** With `repair_delay_seconds` at 9999999999, each attempt to start a term threw `ArithmeticException`.

**Cause.** The delay is counted in nanoseconds, and only its lower bound was checked.

**Fix.** `cluster.json` is refused if this delay or `scrub_interval_seconds` exceeds 9,000,000,000, about 285 years.

**Cost.** None.

**Test.** `ClusterInitializerTest.refusesDelaysThatTimersCannotCount`.
