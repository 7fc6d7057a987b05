# K9: a directory import omitted data files, or missed a table's log

**Found by** the project's own records. **Fixed, except for logs that the user cannot see.**

| Symptom | Cause | Now |
|---|---|---|
| Vectors within a JSON object were omitted, with only a message | Texts outnumbered the numbers, so the file passed for a description | Refused if its first 16 KiB have three or more arrays of fractions of one length, with 32 values in all |
| `_b.csv` was omitted, with only a message; by a glob, without one | Spark's names start with `_` | Refused if the file resembles data. Spark's own rows are in such directories, which remain omitted |
| Superseded rows of a table were imported | A log that could not be listed counted as absent | The existence of `_delta_log`, `_spark_metadata` or `.hoodie` suffices |
| The same, with S3 credentials that may read the bucket but list only a partition | The log was sought only by a listing | After a refused listing, the log's fixed names are requested, such as `_last_checkpoint`. That takes six more requests per directory above the prefix |

**What cannot be fixed.** With credentials that may neither list nor read outside a partition, S3 answers 403 whether or not a log exists, and Delta Lake's data files are plain Parquet.
Every reply then equals that for an ordinary directory, which the same credentials must be able to import; the mock server of the tests has both cases. An Iceberg table of a catalog has no file with a fixed name, and an unlistable
`metadata` directory also occurs outside tables.

**Rejected.** Importing names with `_`, which would silently add files that users have set aside.

**Cost.** Directories with such files, which used to be imported without them, need a glob.

**Tests.** `FileSelectionTest.refusesDirectoryWithVectorsInAJsonObject` and `hiddenFileIsReportedOrIfItHasRowsRefused`, and
`InputLocationsTest.tableIsRefusedAlthoughItsLogCannotBeListed`. `FileSelectionTest.refusesTableWhoseLogCanBeReadButNotListed`.
`refusesTableWhoseLogIsOutsideThePermittedPrefix` is expected to fail.
