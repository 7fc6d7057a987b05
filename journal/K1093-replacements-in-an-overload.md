# K1093: an overloaded night left healthy workers without shards

**Found by** the [fifth series on 30 workers](faults-on-30-workers.md#the-fifth-series), as a cause of K500.

**Symptom.** A night with two dead workers and 65 queries a second had a p99 of 1.1 s. After an overloaded night, the same took 173 s, with a p99 of 53 s and 16 failed queries.

**Cause.** In an overload, the workers with the most searches build at their [floor](build-floor.md), and the others up to three times as fast. The leader took that for slow machines, and [replaced their row files](holder-replacement.md):
one, three and one holder in three such nights. A replaced holder builds no shard, so after the second of them 27 workers served all rows, and 25 once two were dead.
Most of them were then at the limit of their indexes' memory. The next night also had to refill the three, and moved 22% of the rows instead of 13%. It had 118 full collections instead of none.

**Fix.** A node tells the leader while it refuses single queries. Until 10 s after the last such report, no holder is replaced for its backlog. Silent and down holders are replaced as before. The report needs feature level 2.

| Option | Why not |
|---|---|
| A replaced holder keeps a share of the shards | It must import every row, so a machine that is really slow would end last again |
| Subtract the searches from a holder's time | The tunnel's share of the queries is not visible to the process; the ratio would only fall from about 2 to 1.5 (calculated) |
| Replace only as many holders as the load limit allows | That is two of 30, which with two dead workers is nearly the same state |
| Waiting queries as the sign, as for [hedges](K1070-hedges-in-an-overload.md) | A slow worker causes those too, and should be replaced |

**Cost.** A machine that is really slow delays a build for as long as queries are refused.

**Measured.** Two overloaded nights replaced no holder, and took 125 and 111 s instead of 145 to 205. After the first, two dead workers at 65 queries a second still collapsed, so this too was one cause of several.

**Test.** `BacklogReplacementTest.holderKeepsItsRowFilesInAnOverload`, which failed without the fix.

**What remains.** With the fix, that test still fails on seeds 3 and 7 of 10. On seed 3 a caller had waited 16 s for the holder, which was replaced as silent; seed 7 was not examined. The five-fold slowdown of the test exceeds what an overload causes,
and the two real nights replaced none. A version that withheld the reports of waits passed all ten seeds, and failed without the fix. An independent model reviewer judged it weaker, so it was not kept.
