# K1093: an overloaded night left healthy workers without shards

**Found by** the [fifth series on 30 workers](faults-on-30-workers.md#the-fifth-series), as a cause of K500.

**Symptom.** A night with two dead workers and 65 queries a second had a p99 of 1.1 s. After an overloaded night, the same took 173 s, with a p99 of 53 s and 16 failed queries.

**Cause.** In an overload, the workers with the most searches build at their [floor](build-floor.md), and the others up to three times as fast. The leader took that for slow machines, and [replaced their row files](holder-replacement.md):
one, three and one holder in three such nights. A replaced holder builds no shard, so after the second of them 27 workers served all rows, and 25 once two were dead.
Most of them were then at the limit of their indexes' memory. The next night also had to refill the three, and moved 22% of the rows instead of 13%. It had 118 full collections instead of none.

**Fix.** A node tells the leader while it refuses single queries. Until 10 s after the last such report, no holder is replaced for its backlog. Down holders are replaced as before. The report needs feature level 2.

| Option | Why not |
|---|---|
| A replaced holder keeps a share of the shards | It must import every row, so a machine that is really slow would end last again |
| Subtract the searches from a holder's time | The tunnel's share of the queries is not visible to the process; the ratio would only fall from about 2 to 1.5 (calculated) |
| Replace only as many holders as the load limit allows | That is two of 30, which with two dead workers is nearly the same state |
| Waiting queries as the sign, as for [hedges](K1070-hedges-in-an-overload.md) | A slow worker causes those too, and should be replaced |

**Cost.** A machine that is really slow delays a build for as long as queries are refused.

**Measured.** Two overloaded nights replaced no holder, and took 125 and 111 s instead of 145 to 205. After the first, two dead workers at 65 queries a second still collapsed, so this too was one cause of several.

**Test.** `BacklogReplacementTest.holderKeepsItsRowFilesInAnOverload`, which failed without the fix.

## Silent holders

With that fix, the test still failed on seeds 3 and 7 of 10. On both, one caller had waited 16 s for the holder, which was replaced as silent. The limit of a wait follows the median holder's pass,
so it ignored the floor as the backlog had.

**Fix.** In an overload the tolerance for a wait is three times as long, which is what the floor can cost a holder. Failed calls and down holders are judged as before.

| Option | Why not |
|---|---|
| Replace no silent holder in an overload | One that hangs but sends heartbeats would stop the build for as long as the overload lasts |
| Withhold the reports of waits in the test | It passed all ten seeds, but an independent model reviewer judged it weaker |

**Cost.** In an overload, a holder that hangs but sends heartbeats is replaced after 64 s instead of 28 with 5M rows (calculated). Nothing changes outside an overload. This was not measured on separate machines, where the two overloaded nights had replaced no holder.

**Tests.** The unchanged test passes on seeds 1 to 10. `ReplacementPolicyTest.overloadTriplesTheToleranceForASilentHolder` has the limit.
