# K9: a directory import omitted data files, or missed a table's log

**Found by** the project's own records. **Fixed, except for logs that the user cannot see.**

| Symptom | Cause | Now |
|---|---|---|
| Vectors within a JSON object were omitted, with only a message | Texts outnumbered the numbers, so the file passed for a description | Refused if its first 16 KiB have three or more arrays of fractions of one length, with 32 values in all |
| `_b.csv` was omitted, with only a message; by a glob, without one | Spark's names start with `_` | Refused if the file resembles data. Spark's own rows are in such directories, which remain omitted |
| Superseded rows of a table were imported | A log that could not be listed counted as absent | The existence of `_delta_log`, `_spark_metadata` or `.hoodie` suffices |

**What cannot be fixed.** S3 answers 403 for a prefix outside the credentials' scope whether or not it exists, and refusing every such location would refuse
all credentials that are limited to a prefix. An unlistable `metadata` or `snapshot` directory also occurs outside Iceberg and Paimon tables.

**Rejected.** Importing names with `_`, which would silently add files that users have set aside.

**Cost.** Directories with such files, which used to be imported without them, need a glob.

**Tests.** `FileSelectionTest.refusesDirectoryWithVectorsInAJsonObject` and `hiddenFileIsReportedOrIfItHasRowsRefused`, and
`InputLocationsTest.tableIsRefusedAlthoughItsLogCannotBeListed`. `refusesTableWhoseLogIsOutsideThePermittedPrefix` is expected to fail.
