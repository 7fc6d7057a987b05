# K249: a sliding window and swapped columns have the same form

**Found by** an independent model tester (imports). **The refusals are fixed; the swap is open.**

**Symptom.** The fix of [K231](K231-explicit-column-order.md) refused `--vector-column=area,t2,t3` after `area,t1,t2`, and `Co,Ni,CO` after `Co,Ni,gas`, which 0.3.0 stores correctly.
Like 0.3.0, it accepts `height,width_mm` after `width,height`.

**Cause.** A fixed column counted as a second offset, and `CO` matched `Co`.

**Fix.** Numbered names may shift beside fixed columns, if all keep their relative order. Each axis matches one column, preferably in the same letter case.

**What remains.** `height,width_mm` has the offsets of the valid `feb,mar` after `jan,feb`, so no rule on offsets separates them. A rule on similar names is untried.

**Tests.** In `ColumnOrderTest`: `listedColumnsMayReplaceAxesBesideFixedOnes`; `listedColumnsDoNotSwapARenamedAxis` is expected to fail.
