# K1021: a decision dropped the correction of an attribute that the backup lacked

**Found by** an independent model tester (operator).

**Symptom.** After the backup, an import added an attribute, and a correction set it on earlier rows. `recover-deletions --apply` replied `complete` without those values. If the lost history had folded
the correction, the recovered column file had a column outside the schema. An import could then add that name with another type, and builds failed with an internal error.

**Cause.** The attribute came with a lost import, and nothing restored it. `EditRecovery` omitted unknown columns, and `ChunkRewriter` copied them unchecked.

**Fix.** Whoever recovers values first adds their attribute to the schema, by committing an import without rows, which works at feature level 1. A recovered column file has only columns of the schema: one without a value in the kept rows is omitted.

If an import after the restore has given the name another type, or the dataset has its 32 attributes, the values cannot be kept. `--apply` then fails with 409 and names the attribute, and `--accept-missing-rows` drops the values and keeps the rows.
Values that only an orphaned column file has are dropped without that question in this case, since the background recovery has nobody to ask.

**Cost.** Two commands and one dataset revision per attribute. Its name returns in lower case, as files store it.

**Test.** `LostAttributeTest`.
