# K935: the shedding of searches prolonged an overload

**Found by** a sweep of `DisconnectedClientTest.retriesDoNotSustainAnOverload`, which failed on 7 of 60 seeds, and on none in 0.5.0. No release had the bug. Queries still failed 5 to 15 s after a spike had ended.

**Cause.** In a spike of one probe, the worker with the most work for it is the first to queue. It was the only one reported, so it had three times the mean worker's reports, and the [shedding](search-shedding.md) took it for a slow worker.
Its shards then stayed for 30 s on substitutes that the normal rate already kept busy. On seed 19, half of its shards moved, and the latency after the spike stayed at 0.5 to 1.8 s, against 0.2 to 0.5 s before it.
The leader's rule against a general overload assumed that all workers are late in one.

**Fix.** A caller reports a progress check or a refusal only while its median call extends no hedging delay, which means at most 75 ms. No constant was added. Overdue calls and lost races count as before:
they concern a worker that confirms no progress, or whose substitute was faster.

**Cost.** Where the median call takes longer, a worker with a slow processor keeps its searches, as in 0.5.0. The same holds for a caller's first 24 calls, for which it assumes 500 ms. The rule was not measured on separate machines,
so whether it would have prevented [the collapse on 30 workers](faults-on-30-workers.md) is not known.

| Option | Why not |
|---|---|
| Report only a call that takes four times the median | The queue of a hot worker reaches that too: the median was 0.1 to 0.5 s, and queries took up to 2 s |
| Return the shards once another worker is late | With more slow workers than may shed, the shards would move back and forth |
| Report no progress checks | A worker with a slow processor would never shed |

**Test.** `ExtraSearchWorkTest.lateWorkerKeepsItsSearchesWhileTheOthersHaveNoSpareCapacity`. Without the fix, the worker gets none of its 150 calls.
