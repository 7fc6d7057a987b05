# K47: CSV rows without coordinates were dropped

**Found by** an independent model tester (formats).

**Symptom.** `sample,x,y / a,, / b,, / c,0.5,0.25` was imported as one row with exit status 0, so later ids, or the answers to a query file, shifted.
The line `,`, which pandas writes for a row of NaN, was dropped at any position.

**Cause.** Every record above the first number counted as a title or as units, and every record of empty fields as a blank row.

**Fix.** `SkippedLineCheck` sees each line that the reader skips.

| Line | Skipped only if |
|---|---|
| From the header to the first number | It has text in a column of the vector. `?`, `-`, `[]` and `[nan, nan]` are no text. Comments pass unless they have one field per column, and dashes with an empty label are units |
| Above the first number, without a header | The same, or it has another field count than the rows |
| One empty field per column | No row follows it, or the file is no data frame: it has a title, an empty row above its header or a margin. In a file with an unnamed index column, a row of nulls would have an index |
| Empty | The file has several columns or no header. Polars and DuckDB write a null in the only column so |

`x,y / 1,2 / , / 3,4` is what both pandas and a spreadsheet write, byte for byte, and the two readings give the last row different ids. It is refused.
Rows of nulls after the last row are still skipped: they change no id, and spreadsheets write them routinely.

**Rejected.** The notation as evidence (`4000` instead of `4000.0`), because other writers of nulls print whole numbers so too. A byte order mark or CRLF as
evidence, because pandas writes both on request.

**Cost.** A spreadsheet with an empty row between its rows, and no title or margin, is refused until that line is deleted or emptied. So is a padded title
above labelled rows without a header, and the units `-,-` in a file without labels. An empty line in a headerless file of one column remains a blank row, although Polars writes a null so.

**Tests.** `TextRowsTest.refusesTextWithTheCause` and `readsOrdinaryText`.
