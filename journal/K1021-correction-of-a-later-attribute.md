# K1021: a decision dropped the correction of an attribute that the backup lacked

**Found by** an independent model tester (operator).

**Symptom.** After the backup, an import added an attribute, and a correction set it on earlier rows. `recover-deletions --apply` replied `complete` without those values. If the lost history had folded
the correction, the recovered column file had a column outside the schema. An import could then add that name with another type, and builds failed with an internal error.

**Cause.** The attribute came with a lost import, and nothing restored it. `EditRecovery` omitted unknown columns, and `ChunkRewriter` copied them unchecked.

**Fix.** Whoever recovers values first adds their attribute to the schema, by committing an import without rows, which works at feature level 1. A recovered column file has only columns of the schema: one without a value in the kept rows is omitted.

If an import after the restore has given the name another type, or the dataset has its 32 attributes, the values cannot be kept. `--apply` then fails with 409 and names the attribute, and `--accept-missing-rows` drops the values and keeps the rows.

At first, values that only an orphaned column file had were dropped without that question, since the background recovery has nobody to ask. Now the worker refuses to write such a chunk unless its request accepts the omission.
The background recovery thus leaves it to the decision, which turns the refusal into the same 409. The field in the request needs feature level 2, so at level 1 the message asks for `finalize-upgrade` first.

| Option | Verdict |
|---|---|
| Refuse new attributes while the dataset is undecided | Misses an edit that a late worker brings |
| The deciding node reads the column files | Works at level 1, but loads each onto a coordinator, and an import can take the name between the check and the rewrite |

**Cost.** Two commands and one dataset revision per attribute. Its name returns in lower case, as files store it.

**Test.** `LostAttributeTest`. Both cases of `foldedValuesOfARetypedAttributeAreDroppedOnlyOnRequest` failed before the refusal.
