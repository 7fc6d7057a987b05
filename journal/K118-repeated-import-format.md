# K118: repeating an interrupted import duplicated rows through a link, or after an upgrade

**Found by** an independent model tester (formats). **Fixed, except across the upgrade.**

**Symptom.** After a lost commit reply, the same command appended its file again if that was a link `day1.jsonl` to `export.txt`. It also does if release 0.3.0
made the commit, and this release finds other column names or selects other files.

**Cause.** The repetition looked for its files with the format filter of `--skip-imported`, but the dataset records the name of a link's target.
The idempotency key covers the column names and the list of files.

**Fix.** The repetition compares only fingerprints. Its key already covers the names, and with them the formats.

**What remains.** The upgrade. Computing the old key needs the old readers, and the API cannot list unacknowledged imports; neither was tried.
The changelog tells users to finish interrupted imports first.

**Tests.** In `RepeatedImportIT`: `repetitionIsRecognizedAlthoughALinkSelectsTheFormat`. `repetitionIsRecognizedAlthoughAnEarlierReleaseReadNoHeader` is expected to fail.
