# K8: values that collide in float32 across distant rows or files

**Found by** the project's own records. **Fixed within an import; no fix is possible across imports.**

**Symptom.** The timestamps 1700000000 and 1700000001 were stored as equal, without a refusal, if they were over 1,024 rows apart or in two files.

**Cause.** `RoundingCheck` kept no state between batches.

**Fix.** For axes of integers, `LargeIntegers` remembers the distinct values of at least 2^24, and compares every later one with them. The first version kept 32,768, and a worker had them for one task.
Now a table of primitives per axis grows to a sixteenth of the heap, at 16 to 32 bytes per value. An axis that passes has at most one value per float32, which is 250,000 for a year of Unix timestamps.
If the first rows of a file have such integers, the command reads all files itself before `--on-workers` or a resumption. The Python client, which compared only 1,024 rows, remembers 2^24 values.

**What remains.** Across imports, the dataset has the same bytes after importing 1700000000 as after 1700000001. A second import of 1700000000 is right in the first case and collides in the second,
so no check can decide without a second, exact copy of the values. Values beyond the limit of memory are compared, but not remembered. Among billions of fractions some always collide, harmlessly.

**Rejected.** Refusing every integer that float32 changes. It needs no state, but refuses hourly timestamps, which stay distinct. Refusing at the limit of memory, which would refuse large files of float32 values as text.

**Cost.** A second hash lookup per large integer. With such integers, `--on-workers` waits for one sequential read unless `--allow-rounding` is given. Other files are unaffected.

**Tests.** In `RoundingCheckTest`: `refusesCollapsingText` ("distant rows"), `refusesIntegersThatCollideAcrossFiles` and `refusesIntegersThatCollideAfterManyOthers`.
`RepeatedImportIT.integersThatCollideAcrossTasksOfTheWorkersAreRefused` and `test_integers_that_collide_across_distant_rows_need_allow_rounding`.
`RepeatedImportIT.integersThatCollideAcrossImportsAreRefused` now passes, and `RoundingCheckTest.refusesFractionsThatCollideInDistantRows` is expected to fail.
