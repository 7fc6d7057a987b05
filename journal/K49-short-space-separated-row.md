# K49: the next column replaced a missing coordinate

**Found by** an independent model tester (formats).

**Symptom.** Below the header `x y sample`, the row ` 1.25 1002`, as pandas writes a NaN, gave the vector [1.25, 1002] and an empty label.

**Cause.** A run of spaces is one separator, and a row could be short as long as the vector's indexes existed.

**Fix.** A short, space-separated row is refused unless its fields are known to be in their columns: single spaces separate them, and either trailing
spaces stand for the missing ones, or only the last column is absent and holds text in row 0. Refusing every short row would have refused
pandas' empty last label.

With other separators, a row that lacks a separator shifts its columns in the same way. It is refused if the column after the vector holds a number in row 0.

**Cost.** A row that omits a numeric column after the vector, together with its separator, is refused. So was aligned text with an optional last column, until [K126](K126-header-levels.md).

**Tests.** `TextRowsTest.refusesTextWithTheCause` and `readsOrdinaryText`.
