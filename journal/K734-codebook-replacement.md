# K734: replacing one lost codebook file discarded the entry of a lost index file

**Found by** an independent model tester (disks).

**Symptom.** All replicas of codebook file 0 and of an index file with its entry in file 1 were destroyed. If the first rebuild of the index file was interrupted, or the file was
lost again later, every rebuild differed from the original, and queries got 503 until the next build.

**Cause.** `CodebookStore.replaceLostFile` collects all codebook files of the version anew from its index files. It stored an empty entry for the lost one, and the
command then dropped the intact file with the only copy.

**Fix.** The replacement waits while a lost index file has its entry in a file that is not known to be lost. A silent holder does not make a file lost. After the
rebuild, the next pass collects that entry like any other.

**Rejected.** Copying the old entry needs a new field in `build.store-codebooks`, and so would not protect a cluster at feature level 1.

**Cost.** The lost codebook file stays lost during that rebuild, or until the next build if the rebuild is impossible. Its shards have their three index replicas meanwhile.

**Test.** `IndexPatchTest.replacementOfACodebookFileKeepsTheEntryOfALostIndex`. Without the fix, the second rebuild "differs from the original" with each of four seeds.
