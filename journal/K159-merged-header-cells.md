# K159: merged header cells were ignored or refused

**Found by** a model's comparison of 8,802 files from pandas, Polars, DuckDB, NumPy, R and scikit-learn, and of text in the forms of spreadsheets and logs, with the values that were written. **Fixed.**

**Symptom.** `w,,h,` above `mean,std,mean,std` named the axes `mean,std,mean,std`, so a later file with `h` before `w` was stored swapped. With a label column the file was refused.

**Cause.** A spreadsheet writes the name of merged cells only in the first one, so `HeaderLevels` saw a short line and took it for a title.

**Fix.** If the lines cannot be joined as written, an empty cell above repeated names continues the cell to its left, and the lines are joined again.

**Same kind.** Levels in comments or between spaces, which are not joined, also left repeated names. A line that repeats a name is no longer taken for a title, so these files are refused.

**Cost and limits.** A title of two cells directly above merged ones becomes part of the names. `w,,h` above the distinct names `mean,std,max` is not joined; see [K154](K154-header-variants.md).

**Tests.** In `WriterFormsTest`: `readsValuesAndNames` and `refusesTextWithTheCause`.
