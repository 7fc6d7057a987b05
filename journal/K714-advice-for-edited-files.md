# K714: an edited file could not be imported again, and the advice had no effect

**Found by** two independent model testers (clients, lab).

**Symptom.** After a correction and `remove-file`, the file was "already held" although the dataset had none of its rows, and its corrected version was refused
with the advice to remove it. After the deletion of all its rows, the advice named an id that `dataset files` did not list.

**Cause.** An edited file stays held for good, so that no import undoes the edit. Nothing could tell such a record from a present file.

**Fix.** Each message follows the [state of the file](file-state.md). The corrected version of a file that was only corrected and removed is appended. Every other
refusal for an edited file ends in a step that works in all states: importing that file alone with `--allow-duplicates`.

**Rejected.** Appending a relabelled copy of a file with deleted rows: one more attribute column would bring an erased person back. Failing on an unchanged
copy: that would stop the nightly import of its directory. Failing `remove-file` if it changes nothing: no advice leads there any longer.

**Cost.** Telling a corrected file from a deleted one after its removal needs feature level 2. Earlier removals count as `deleted`.

**Test.** `FileHistoryIT`.
