# K118: repeating an interrupted import duplicated rows through a link, or after an upgrade

**Found by** an independent model tester (formats). **Fixed.**

**Symptom.** After a lost commit reply, the same command appended its file again if that was a link `day1.jsonl` to `export.txt`. It also did if release 0.3.0
made the commit, and this release finds other column names or selects other files.

**Cause.** The repetition looked for its files with the format filter of `--skip-imported`, but the dataset records the name of a link's target.
The idempotency key covers the column names and the list of files.

**Fix.** With the same key, the repetition compares only fingerprints. For another key, the reply that opens the import lists the unacknowledged imports
that added one of its fingerprints. A chunk's name starts with the id of its import, so catalogs of earlier releases have that information too.
`InterruptedImports` reports a repetition if one of them has the same contents; at first it also required a common path ([K158](K158-repeated-import-path.md)). If it shares only some files, a repetition cannot be told
from a new command, which is refused. That also covers a directory that gained a file before the repetition, which used to duplicate the others.

**Rejected.** Computing the old key needs the old readers. Acknowledging the earlier import with the refusal would let a retry loop append the rows.

**Cost.** A new field in the reply, and a pass over the dataset's files per opening request with fingerprints. For 7 days, a file of an unacknowledged import
can be appended again only after that import has been repeated.

**Tests.** In `RepeatedImportIT`: `repetitionIsRecognizedAlthoughALinkSelectsTheFormat`, `repetitionIsRecognizedAlthoughAnEarlierReleaseReadNoHeader`,
`repetitionIsRecognizedAlthoughAnEarlierReleaseReadALinkToo` and `repetitionThatSelectsOtherFilesIsRefused`.
