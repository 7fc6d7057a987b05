# K1000: added workers did not get their share

**Found by** restoring the bound of `SubtreePlacementTest`, which had been raised from 104% to 113% of the mean with the [tolerance](speed-placement.md#design). Only time and memory were lost.

**Symptom.** Five workers that joined 20 stayed at 61% of the mean rows, and the others at 110%. One or two new workers got no rows, however many nights followed. The same held for a holder that a [replacement](holder-replacement.md) had emptied.

**Cause.** Only a worker above 1.13 times its share shed rows. A deficit of few workers is spread over many, which all stay within that.

**Fix.** The tolerance is symmetric. A worker whose share is above 1.13 times its load takes rows from every worker above 1.03. After three nights the fullest worker has 103% in all three cases.

**Cost.** With noisy speeds on 400 workers, the nights after the third move 1.7 to 2.0% of the subtrees instead of 1.4 to 1.8% (simulated).

**Why not in one night,** as release 0.5.0 did: a received row costs twice a local one, so a new worker with 88% of the mean rows would end after 1.5 times the others' time (calculated).

**Test.** `SubtreePlacementTest.newWorkersApproachTheirShareOverSomeNights` bounds the first night's costs and the third night's rows by 104% of their mean. All three cases failed without the fix.
