# K706: a build without column files dropped corrected attributes

**Found by** an independent model tester (core).

**Symptom.** Rows without attributes got one by a correction, and the only file with attributes was removed. Filters on every later version missed those rows, and `verify` passed.

**Cause.** The workspace carried payloads only if the mean size of the column files was above 0. Both sides of the build's checksum then omitted the values, and later builds copied the index. `verify` compared the index only with its own manifest.

**Fix.**

- Payloads are carried whenever a chunk `hasValues`.
- `verify` has the holders of the column files sum the corrected values of the live rows (`AttributeSummer`), and compares that with the manifest. The call changes no state, so it runs as soon as every member has the new program, also before `finalize-upgrade`.
- A version is no source of a build if it was built below feature level 2 and after any correction.

**Options.** Summing the input before each build would clear the correct old versions as sources, but reads all column files to save one scan of the chunks. Recognizing the exact trigger is impossible: the loss is inherited, and the versions that show its origin are retired. A marker for builds of the new program cannot be stored at level 1, where a worker of 0.5.0 can still take part.

**Cost.** `verify` reads one replica of each column file once more. A dataset with corrections is built from its chunks until the first build after `finalize-upgrade`, inclusive. A wrong version keeps answering wrongly until the next build, and its lost index files cannot be rebuilt, because the bytes would differ.

**Tests.** Both cases of `CorrectedBuildTest`, which fail without the fix. The second produces a wrong version by hiding a correction from the rebuild.
