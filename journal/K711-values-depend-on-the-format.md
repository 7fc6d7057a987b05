# K711: one table gave other values in CSV than in Parquet

**Found by** an independent model tester (clients).

**Symptom.** pandas writes the keys `[1001, None]` as `1001.0`. A string attribute stored that from CSV and JSON Lines, but `1001` from Parquet, so a deletion
missed rows. A Boolean was `True` from CSV, `true` from the other formats, and refused by both clients.

**Cause.** Only the binary readers removed `.0` for every column type, and Booleans kept the writer's spelling.

**Fix.** [One conversion per language](one-value-conversion.md). JSON numbers are numbers, and text with two readings is refused until `--parse-values` decides.

**Cost.** Such CSV files need the option. A float of 2^53 or more is refused in a string column too, where its text depended on the format.

**Tests.** `EqualValuesIT` imports one table in five formats, with and without `--on-workers`, and through the Java client.
`test_one_table_gives_the_same_values_from_every_source` compares Python with the command.
