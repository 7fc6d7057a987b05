# K1135: `\N` became a person, whose rows `--replace-by` deleted

**Found by** an independent model tester (clients). It is a remainder of K703.

**Symptom.** PostgreSQL, MySQL and Hive write a null as `\N`. A string attribute stored that text, so a later file with one such row replaced all of them.

**Cause.** The list of null spellings lacked it.

**Fix.** It is treated like `NULL`: null in an integer or date column, and refused in a label or a string attribute until `--parse-values` decides.

**Cost.** A dump with such strings needs that option. A new column of integers and `\N` is now proposed as integers instead of strings.

**Test.** `AttributeValuesTest.nullOfADatabaseDumpIsNoValue`, which failed before.
