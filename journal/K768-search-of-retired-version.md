# K768: a running search got 503 when its version was retired

**Found by** an independent model tester (history).

**Symptom.** Once a dataset's corrections had been merged, a retirement failed the searches that were running on that version.

**Cause.** A rewritten edit file can lack the values that only a retired version needs. The worker could not tell whether a file was rewritten before or after the retirement, and refused both.

**Fix.** The worker falls back to the [edits that it last saw](K550-scan-during-compaction.md) while the version was retained, whose files are kept too. That needs no field in the catalog, as the report had proposed, so it works at feature level 1.
The same serves a candidates request whose edit is merged while it runs. Such a request may take 100 s, so it also holds its files and its version's catalog, which were kept for 60 s and 30 s.

**A wrong guess.** `TailCache` also needs its edit in the current catalog, so a merge seemed able to fail a long search of unindexed rows. A simulation of that passed without a change, probably because the next worker loads the chunks itself.

**Tests.** `ReaderHoldsTest.searchOutlastsTheRetirementOfAVersionWithMergedCorrections` and `longCandidateSearchOutlastsTheRetirementOfItsVersion`, which fail without the fix.
