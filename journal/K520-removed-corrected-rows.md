# K520: removed rows return without their correction

**Status.** Open. It is the remainder of [K460](corrections.md#a-restored-catalog-k460).

**Symptom.** A worker stops. Rows of one of its chunks are corrected, their file is removed, and the last version with them is retired. The catalog is then restored
from before the removal. After `recover-deletions`, the rows are served with their old values, even with `--apply`, and even if the backup lists the correction.
That contradicts `DELETED_ROWS`. G25 holds, because a removal is an ordinary commit, which a restore loses.

| After the correction (simulated) | `--apply` | `--discard` |
|---|---|---|
| The file is removed | Old values | Old values |
| All rows of the chunk are deleted | No rows | Old values, or no rows if the leader finds the chunk lost before the worker reports it |

With no stopped worker, the chunk of the removed file is lost, and its reads fail.

**Cause.** The edit file is rewritten without the values once no chunk needs them, so that they do not outlive their rows. The chunk has no successor that could have them.

**Why it stays.** No file has the new values, so the rows can only be withheld.

| Option | Verdict |
|---|---|
| Delete the rows whose values are gone | No import restores a deleted row, whereas a removed file may be imported again. It would also delete rows whose successor was merely destroyed |
| Refuse `--apply` | Leaves only `--discard`, which serves the deleted rows too |
| Record removals as edits | Right for `--apply`, but needs another kind of section and its own recovery. Not built |

**Workaround.** After a restore, remove the files again that were removed since the backup, and build. Or correct the rows again.

**Test.** `LostDeletionTest.rowsOfARemovedFileDoNotReturnWithTheirOldValues`.
