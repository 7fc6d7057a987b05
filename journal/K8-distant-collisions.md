# K8: values that collide in float32 across distant rows or files

**Found by** the project's own records. **Partly fixed.**

**Symptom.** The timestamps 1700000000 and 1700000001 were stored as equal, without a refusal, if they were over 1,024 rows apart or in two files.

**Cause.** `RoundingCheck` kept no state between batches.

**Fix.** For axes of integers, `LargeIntegers` remembers the first 32,768 distinct values of at least 2^24, and every later one is compared with them. The
command shares them between its files; a worker has them for one task. An axis with many collisions meets one of the remembered values, wherever its rows are.

**What remains.** A collision between two later values, between two tasks of `--on-workers`, or between fractions. Finding all of them takes memory in
proportion to the input, shared by all workers, and among billions of fractions some always collide, harmlessly. Across imports no check is possible,
because only the rounded values are stored.

**Rejected.** Refusing every integer that float32 changes. It needs no state, but refuses hourly timestamps, which stay distinct.

**Cost.** Up to 3 MB per command or task, and a second hash lookup per large integer. Other axes are unaffected.

**Tests.** In `RoundingCheckTest`: `refusesCollapsingText` ("distant rows") and `refusesIntegersThatCollideAcrossFiles`.
`refusesIntegersThatCollideAfterManyOthers` is expected to fail.
