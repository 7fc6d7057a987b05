# K751: hedges, standby indexes and retries multiply the work of an overload

**Found by** the measurements for the [time table](time-table-0.5.0.md#what-starts-k500), and by a review of the code. Open.

**Symptom.** With two slow workers of 30, nearly all hedges were outside their budget. Up to 60 standby indexes were loaded a second, and displaced serving codes at a version switch.
Without hedges, the slow workers refused searches, and the retried queries tripled the search time.

**Causes.**

- `Scatter` hedges every overdue call without the budget, as a failover. Unlike for refusals, it does not count the nodes, so an overload looks like many faults.
- Standby and serving indexes share one cache.
- A refused query has already run on the other workers, and its retry runs there again.

**Why it is open.** No fix was attempted. Limiting the hedges alone gave the worst run of the table, so the substitute must bound its extra work, together with the other two causes.

**Test.** `ScatterTest.overdueCallsOfMoreThanTwoNodesNeedTheBudget` is expected to fail: 40 overdue calls get 40 hedges from an empty budget. The other two causes have no test.
