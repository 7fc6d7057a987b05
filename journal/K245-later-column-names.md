# K245: queries ignored the column names of a later import

**Found by** an independent model tester (clients). **Fixed.** Release 0.3.0 has it too.

**Symptom.** The first file had pandas' default names `0,1,2`, and the second `width,height,depth`. A query file or data frame with `depth,height,width` got wrong neighbours
with status 0, although its import was refused.

**Cause.** The catalog keeps the names of every import, but a dataset's status gave only the first. A local index kept only the first.

**Fix.** The status has the others as `column_aliases`, and a local index in `column-aliases.json`. `AxisNames` and the Python client refuse columns that permute one of them.
Existing datasets have their aliases after the upgrade; an existing local index must be rebuilt.

**Rejected.** Reordering the query. The later file was stored by position, possibly in the wrong order, so a right query could become wrong.

**Cost.** Such a query needs `--query-column`, also after the later file is removed (K231).

**What remains.** Names that only resemble an alias, such as `depth_mm`, are read by position like other unrelated names ([K7](K7-ambiguous-text.md)).

**Tests.** `ColumnAliasIT.refusesQueryThatPermutesTheNamesOfALaterImport`, `localCommandsRefusePermutedAliases` and Python's `test_query_that_permutes_the_names_of_a_later_import_is_refused`.
