# K231: `--vector-column` swapped known axes beside a new name

**Found by** an independent model tester (clients). **Fixed, except for a refusal.**

**Symptom.** `--vector-column=height,width,depth_mm` stored the height as the width of a dataset with `width,height,depth`.

**Cause.** The option confirmed every partial overlap of names.

**Fix.** It is refused if the common names move by different offsets. One offset stays valid, because a sliding window has no other option.

**What remains.** After a file with unrelated names is removed, those names still refuse their corrected order. The catalog does not record which file had which names.
Comparing only with the dataset's own names would accept two present files in contradicting orders, so a fix needs a new catalog format, which is untried.

**Tests.** `ColumnOrderTest.newNameDoesNotPermitAnotherOrderOfTheKnownOnes`. `TitleOrderIT.removedFileIsImportedAgainInTheCorrectedOrder` is expected to fail.
