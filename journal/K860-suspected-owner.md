# K860: one timeout of another call made a builder have chunks sorted again

**Found by** `ReplacementLimitTest`, which failed on 2 of 30 [seeds](seed-dependent-tests.md). Only time was lost.

**Symptom.** After 7 s without packets between the workers, a first build had 50 sorted runs instead of 30.

**Cause.** A [`SourceCall`](K400-replacement-cascade.md#the-leader-decides) survives two connection timeouts, because its substitutes would sort the chunks again. But any failed call, here a codebook lookup
after 3 s, made its target a suspect. A pull that *started* afterwards ordered the replicas by health, and never asked the worker that had the runs.

**Fix.** A live worker keeps its partitions until the calls to it have failed for 8 s without a reply. A heartbeat timeout or a slow mark still moves them at once.

| Option | Verdict |
|---|---|
| Only the leader's view counts | Not built: behind a cut between two workers, every pull would wait for its hedge |
| **Failures that span 8 s** | Chosen: 30 runs on 29 of 30 seeds, and 31 on one |

**Cost.** Until its heartbeats time out, each pull calls a killed worker once more, and is refused. Behind a lasting cut, the pulls of the first 8 to 13 s wait for their hedge.

**Test.** `ReplacementLimitTest.temporaryConnectionTimeoutsOfQueriesSortNoChunkAgain` has 50 to 60 runs without the fix, on six of six seeds. A first attempt only delayed the codebook lookups, and passed without it.
