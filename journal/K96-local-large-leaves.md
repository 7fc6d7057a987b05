# K96: `local build` failed for leaves above 32,768 rows

**Found by** an independent model tester (core), before the release: 0.3.0 does not have it.

**Symptom.** `local build --leaf-size 65536` ended with an internal error if a leaf exceeded 32,768 rows.

**Cause.** The one-pass shard writer passes a leaf that exceeds a segment to its sink in parts. The sum behind `mean_squared_distance` took each part for a leaf, and
ran out of leaves.

**Fix.** `SquaredErrorSum` collects the parts of such a leaf, so the figure still refers to the mean of the whole leaf.

**Cost.** One copy of the rows of each such leaf.

**Test.** `LocalBuilderTest.leavesLargerThanASegmentBuildAndVerify`.
