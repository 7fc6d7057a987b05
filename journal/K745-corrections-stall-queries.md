# K745: a series of small corrections made unfiltered queries time out

**Found by** an independent model tester (stress).

**Symptom.** After 140 corrections of ten rows each, 8 of 19 queries without a filter timed out on workers with 4 million rows, and the others took a median of 22 s.

**Cause.** Each correction made the next query resolve all corrections again, with one lookup per row and edit file.

**Fix.** The mask of a revision only references its corrections, and a revision without a deletion takes no pass over the ids. A filter on a corrected column tests each id once against the union of the files. See [K740](K740-correction-memory.md).

**Result.** In the tester's script, 360 queries during 484 corrections took a median of 0.02 s and at most 0.25 s (measured once, on a loaded machine).

**Cost.** None for other queries.

**Test.** `CorrectionsTest.filterOnAnotherColumnLooksUpNoRow`. It uses the new interface, so it cannot run on the old code.
