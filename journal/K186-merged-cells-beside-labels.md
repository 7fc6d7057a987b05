# K186: merged header cells were still ignored in four layouts

**Found by** an independent model tester (imports). **Fixed.** A gap of [K159](K159-merged-header-cells.md).

**Symptom.** `w,,h,` above `mean,sd,mean,sd` left the repeated names, so a later file was stored swapped, if the label's name was in the lower line, or an empty column or row lay between the cells.

**Cause.** An option could select a joined column only by its first level, so the join failed. The check of repeated names then took the upper line for a title, because it was short.

**Fix.** The last level selects a column too. A line with an empty cell between its names is no title for that check.

**Cost.** The layouts with an empty column or row are refused.

**Tests.** In `WriterFormsTest`: `readsValuesAndNames` and `refusesTextWithTheCause`.
