# K1170: a first query `1,0,2` became the header

**Found by** an independent model tester (clients). It is a regression of [K1130](K1130-numeric-query-header.md), and no release has it in the command.

**Symptom.** A dataset had pandas' names `0,1,2`. The headerless queries `1,0,2` and `3,1,1` gave one answer, that of (1, 3, 1), without a message.
A single such query was refused with "has no rows", or with "no leader is available". `local query --query-column 4,5,6` refused the line `0,1,2,0.5,1.5,0.5`.

**Cause.** Any permutation of the names was the header. Local commands applied the schema whenever it had a numeric name, whatever the selected cells were.

**Fix.** In a query file, a header of integers is refused until `--query-header` decides, unless it has the schema's order and differs from the rows by the
existing evidence for a header, as `0,1,2` does. The route `decode-vectors` refuses it too. Local commands ask the same decoder as a cluster's node.
Without a leader, the error names `--query-header=false`, which needs none.

| Option | Why not |
|---|---|
| Refuse only another order | `1,2` above `3,1` would still lose a query for the names `1,2` |
| Refuse every header of integers | Refuses each query file that pandas writes for such a dataset |
| Refuse in imports too | Releases read their reordered columns by name, and nightly imports would stop |

**Cost.** A query file with reordered integer names needs `--query-header=true`, and cannot be uploaded to the dashboard.

**Limit.** A first query `0,1,2` for the names `0,1,2` is the header, as it was before K1130.

**Tests.** `ProbeFileOptionsTest.integerNamesThatCanBeAQueryNeedTheOption` and `InputOptionsTest.numericNamesOutsideTheQueryColumnsAreNoHeader` failed before.
