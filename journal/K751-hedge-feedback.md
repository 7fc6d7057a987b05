# K751: hedges, standby indexes and retries multiply the work of an overload

**Found by** the measurements for the [time table](time-table-0.5.0.md#what-starts-k500), and by a review of the code.

**Symptom.** With two slow workers of 30, nearly all hedges were outside their budget. Up to 60 standby indexes were loaded a second, and displaced serving codes at a version switch.
Without hedges, the slow workers refused searches, and the retried queries tripled the search time.

**Causes.**

- `Scatter` hedges every overdue call without the budget, as a failover. Unlike for refusals, it does not count the nodes, so an overload looks like many faults.
- Standby and serving indexes share one cache.
- A refused query has already run on the other workers, and its retry runs there again.

**Fix on the calling side.** It covers searches of shards and of unindexed rows, relays, and small measurements.

| Extra work | Bound |
|---|---|
| An overdue call, a refused one, or a first attempt that avoids a stalled node | Free for two nodes per scatter, and otherwise charged to the node's budget: one per ten answered calls, 16 saved, and at least one a second. A node that is unreachable, down or [shed](search-shedding.md) is always replaced |
| A loser | Cancelled at the scatter's next check. Each call has its own request id, so a relay can cancel too, and no message changed |
| A refusal that no replica takes | Only the refused shards are tried again, after 0.5, 1 and 2 s. The query keeps its other results and its admission |
| A second relay | Only if the first is silent, or no worker replies to it. Before, a relay that waited for a substitute or a measurement denied its progress, and the whole group was searched again |

A relay's refusal was recognized by its text. It now replies `overloaded` only for its workers, and `unavailable` for its own lack of memory. The text stays for receiving nodes of 0.5.0.

**Gain.** Simulated, when all of 20 workers stall, ten queries make 371 to 386 searches instead of 678 to 707, against 200 without the stall (three seeds).

**Cost.** A query that the workers keep refusing gets its 503 after 3.5 s more. If more than two of a caller's nodes fall silent at once and its budget is spent, it waits up to the transport's 5 s. After a simulated
power cut of a third of 30 workers, the p99 of the first 10 s was 3.2 s, and 3.3 s before. If all three relays of a group lack memory, the code is `unavailable` instead of `overloaded`.

**What remains.** The budget counts replaced nodes, and each has up to eight substitutes. In an overload of 66 separate workers by 750 queries a second, 28,585 searches were still hedged in 220 s.

**Wrong guess.** The first test of a general stall sent kNN queries one after another, and passed without the fix: the hedging delay had grown with the median before most of them began.

**Tests.** `ScatterTest.overdueCallsOfMoreThanTwoNodesNeedTheBudget`, and `stallOfAllWorkersAddsFewCalls` and `relayCancelsTheSearchThatHasLostARace` of `ExtraSearchWorkTest`, fail without the fix.
`ScatterTest` also covers diversions, the cancellation and the repetition.
