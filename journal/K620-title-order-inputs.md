# K620: inputs of `TitleOrderIT` were dropped

Found by a model that reviewed the changed tests of 0.5.0.

**Cause.** The class was deleted with the rereading of earlier source files, which it tested. Its inputs can still be imported.

**Fix.** It has all of them again, under today's rule: a file whose axes have another order than a held one's is refused or reordered. None is stored in the wrong order, so the product is unchanged.
Titles of later files, units and other column names now need `--header=false`, `--units-row` and `--column-map`, which the set-up passes.

`commandNamesTheColumnsThatItOmits` checks the command's message, with and without `--on-workers`.
