# K752: at 2 billion rows, most workers stop for full collections

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3). Open.

**Symptom.** 281 of 400 one-core workers had 457 full collections in 22 minutes of builds and queries. The median pause was 0.48 s and the longest 1.2 s. None ran out of heap.

**Cause.** Not established. The median collection left 1.35 of 2.19 GB, so the heap was not full of live data. The humongous row blocks and sort buffers of a build are a guess.

**Why it is open.** No fix was attempted.

**No test.** It showed about once per worker in 20 minutes, with 5 million rows each and a saturated core. The simulation runs all nodes in one heap, and its memory is only counted.
In a real process, a full collection depends on the collector's timing, so a test could not fail reliably, as an expected failure must. Once the cause is known, a test can count those allocations.
