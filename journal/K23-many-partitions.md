# K23: `--partitions 100000` took 192 s instead of 9

**Found in** the project's own records ([small-leaves](small-leaves.md)).

**Symptom.** After the [batches of partitions](small-files.md) of `f6f3239`, 2M rows on three one-core workers still took 56, 32 and 30 s, against 10, 6 and 5 s
with the default (measured, alternating, on a busy machine). The bug's script passed once, against its limit of five times the first build.

**Cause.** Each partition has a fixed cost in every pass, and the hint was followed down to partitions of 20 rows.

**Fix.** A chunk is cut into at most 256 partitions. Only its three holders scan it, so more cannot balance them better. All legal values are still accepted, and the tree does not depend on them.
The same builds then took 14, 13 and 11 s, against 16 (the first build), 5 and 5 s with the default.

**Cost.** A larger hint is followed only in part.

**Verification** of 5M leaves of one row finished in 47 s, after a build of 29 s, so nothing was changed there. The case of 100M rows was not repeated.

**Test.** `PartitionTest`, which got 100,000 partitions without the fix.
