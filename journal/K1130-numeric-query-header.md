# K1130: a query file's numeric header became query 0

**Found by** an independent model tester (clients). Release 0.5.0 has it too.

**Symptom.** A dataset had the columns `440.5,550.5,660.5,870.5`. A query file with that header gave one answer too many, and with another column order wrong neighbours.

**Cause.** The schema needs a leader, so the command fetched it only for a file that seemed to have names. A first line of numbers seemed to be a row.

**Fix.** For such a line the command sends its numbers to `decode-vectors`, which reads them by the node's own catalog. Unless they come back as a row, it fetches the schema
and reads the file by it. Local commands use the schema if it has a numeric name. With `--query-column`, such a header refuses the file.

The first fix left a header in another spelling, such as `440,5` or `440.50`, as a query; generated variants of the file showed that. A first line with the values of the names is now
refused until `--header` decides, in imports too. The names `0,1,...` of pandas are exempt, since `1.0,0.0` is an ordinary row.

| Option | Why not |
|---|---|
| Fetch the schema for every text file | Text without a header would need a leader |
| The same, and read by position with a message if that fails | Delays every such query without a leader, and is then as wrong as before |
| Let the node decode the whole file | It has none of the options, no `.gz`, and at most 32 MiB |
| A route for the node's own copy of the schema | Nodes of 0.5.0 lack it during an upgrade |

**Cost.** One small request per command with headerless text, unless `--query-header` is given. A file that does have the header needs a leader, like any other with names.
So does the refusal of headerless text with the wrong dimension.

**Limit.** As in an import, a first query that is written exactly like the names, such as `0,1` for the columns `0,1`, is the header unless `--query-header=false` is given. [K1170](K1170-first-query-became-the-header.md) refuses the other integer cases.

**Tests.** `InputOptionsTest.numericNamesOfTheRowsSelectTheHeaderOfQueries` and `numericNamesInAnotherSpellingAreRefused` failed before. `ProbeFileOptionsTest` runs the node's decoder, and fails if headerless text asks for the leader.
