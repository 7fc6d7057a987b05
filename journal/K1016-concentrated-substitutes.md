# K1016: a builder's shards had few substitutes, so two dead workers collapsed the queries

**Found by** a [series on 30 workers](faults-on-30-workers.md#the-fourth-series). After a night with two slow workers and one with an overload, two workers were killed. The next night took 167 s instead of 73, with a p99 of 62 s. No release had the bug.

**Cause.** One worker had 30 shards of its own, and became the substitute of 21 of the dead workers' 51; an even spread gives it at most 7. Its cell files exceeded the page cache, it read 6,000 pages a second without a build, and the build's floor then left its searches too little.

[Placement by speed](speed-placement.md) moves a shard's replicas out of a copyset with a slow worker, and later builds keep them where they are. Each night names other slow workers, and an overload names many.
Nothing moved replicas back. In the next version, one builder had 18 of 29 shards in one of its four copysets, and the workers held 34 to 109 index files.

**Fix.** A builder counts the rows that it gives to each substitute. One with 1.5 times an even share of the mean worker's rows is the last choice, even behind a slow worker. With 23 shards per worker, that is five shards.

| Option | Verdict |
|---|---|
| Queries choose the less loaded of the two other replicas | Both are in the same copyset, which may have most shards. Every node would need the same assignment, and it would change with each repair |
| A quota that grows with the shards built so far | The order of the shards varies, so each night would move some replicas without need |
| No quota, but return to the former copyset after the slow mark | Sends whole indexes twice, and leaves the night itself concentrated |

**Cost.** If two or more of a builder's four copysets have a slow worker, those get some replicas again.

**Test.** `IndexCopysetSelectorTest`.

**Measured.** The same history with the fix [collapsed again](faults-on-30-workers.md#the-fourth-series), so this was one cause of several. In the overloaded night's version, the workers with shards held 42 to 98 index files.
