# K50: another list or a map was stored in place of the vector

**Found by** an independent model tester (formats).

**How it showed.** With `embedding` and `bbox` in JSON Lines, `bbox` was stored if row 0's embedding was null, held a null or had
3,072 values. Parquet did the same for an embedding of the shape (1, d), and stored the values of a map.

**Cause.** Only a list that could be read counted as a candidate, in JSON only that of row 0, and any repeated number was a list.

**Fix.** In Parquet, nested lists and lists of decimals are candidates, and a map or a list of records is never the default. In
JSON Lines, an array of numbers, nulls, quoted fractions and such arrays is a candidate, and every row is checked for a second
one. So is a longer list within an object.

Counting every null field of row 0 as a candidate, as the report proposed, would refuse an ordinary `"comment": null`. A field
that is null in every row cannot be told from such a comment, and is still ignored.

**Cost.** A JSON file with a second list in any row needs `--vector-column` or `--ignore-column`.

**Test.** `JsonFieldsTest` and `ParquetColumnsTest.storesNoOtherColumnInPlaceOfTheVector`.
