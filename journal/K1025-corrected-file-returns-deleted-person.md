# K1025: the corrected version of a removed file brought a deleted person back

**Found by** an independent model tester (fixes). It is a remainder of [K602](K602-deletion-misses-rows.md) and [K1013](K1013-removed-file-with-other-columns.md).

**Symptom.** A file's rows are corrected, and the file is removed and erased. Then another of its persons is deleted. The import of the file's corrected version succeeded, and served that person.

**Cause.** An edit marked only the unedited ones among the removed files that it could not examine. A file in the state `removed_after_correction` kept accepting a copy with other columns.

**Fix.** Such an edit, and a recovery, make that file `deleted`: a copy is skipped, and one with other columns is refused. Both states need feature level 2; at level 1 the file is `deleted` from its removal.

**Cost.** After a later edit, the corrected version needs `--allow-duplicates`, which the refusal names.

**Test.** `ReturningFileTest.correctedVersionIsAppendedUnlessADeletionHasMissedTheFile`. The model of `FileHistoryIT` has the transition.
