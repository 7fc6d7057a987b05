# K902: a request that needs feature level 2 got status 500 at level 1

**Found by** an independent model tester (upgrade). No release had it.

**Symptom.** A schedule with `standby_filter` reached a leader of 0.5.0, which could not decode it.

**Cause.** Only a build's submission checked the level on the receiving node. The leader's check comes too late if that leader runs the earlier release.

**Fix.** `CatalogClient.submitCommand` checks every request, which also covers the restore of an export with file states. At the highest level that costs one comparison.

**Test.** `FeatureLevelTest.indexHasAxisErrorsOnlyFromLevelTwo`, whose new assertion fails without the fix.
