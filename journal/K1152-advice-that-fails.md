# K1152 and K1153: two instructions failed when followed

**Found by** an independent model tester (operator), as leads. Both were repeated on real processes.

**K1152.** For a removed coordinator, `node add` said "start it", but the coordinator exits with its old directory. With an empty one it joined. The message now says so.

**K1153.** The manual's import of an orphan export failed for a dataset whose vector or label column has another name, even with the `--column-map` that it advised:
`--vector-column` and `--label-column` take the names after the mapping. `--column-map` alone imported the rows, and the manual now gives that form.

**Tests.** None; only the wording has changed.
