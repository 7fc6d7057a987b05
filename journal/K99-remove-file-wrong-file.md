# K99: `remove-file --file link/../x.csv` removed another file

**Found by** an independent model tester (clients).

**Symptom.** With `latest -> archive/2026`, the path `latest/../day1.csv` removed `day1.csv` instead of `archive/day1.csv`.

**Cause.** `FileSelector` removed `..` lexically before it resolved links.

**Fix.** It uses `LocalFile.normalizePath`, as the import does, which also works if the file no longer exists.

**Cost.** None.

**Test.** `RepeatedImportIT.removalResolvesALinkBeforeItsParent`.
