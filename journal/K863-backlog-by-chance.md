# K863: one stall made a healthy holder look backlogged

**Found by** `BusyHolderTest` on [other seeds](seed-dependent-tests.md). Only time was lost.

**Symptom.** With all workers equally busy, the leader replaced the row files of one as *backlogged*, which makes every worker [scan its chunks](K400-replacement-cascade.md#the-leader-decides).

**Cause.** The prediction divides a holder's remaining work by its finished work, and trusted any backlog above half of the elapsed time. With eight finished tasks per holder, one stall of the three running ones exceeds that.
In one run a holder's predicted end fell from 3.6 to 2.2 times the elapsed time within 12 s.

| Simulated | Largest backlog, in elapsed times |
|---|--:|
| Equally busy holders, 40 seeds | 1.05 on one, at most 0.41 on the others |
| A holder ten times as slow, one seed | 2.4 |

**Fix.** A backlog must also exceed 3.5 divided by the square root of the tasks that the median holder has finished: 1.2 for eight tasks, and the former limit from 49 on. The factor was chosen from these figures.

[One rule](holder-replacement.md) has since replaced this factor.

**Cost.** With 16 shards per worker, a holder is replaced for its backlog only if it is about 2.4 times as slow as the median one, instead of 1.75 times (calculated).

**Tests.** `BusyHolderTest` failed this way on 2 of 20 seeds, and now on none of 30. `SuccessiveLossesTest` still sees the slow holder replaced on 12 of 12.
