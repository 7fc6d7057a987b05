# K53: a retargeted link escaped the import sources, or mixed two files

**Found by** an independent model tester (limits).

**Symptom.** While a link alternated between a file inside `GNGTREE_IMPORT_SOURCES` and one outside, a load stored the outside rows or quoted the
outside text in its error. A link that was switched once between two files of equal size and time gave a dataset with chunks of both.

**Cause.** The worker checked the real path, and then opened the unresolved name again for every range. `POST /file-digests` had no later check.

**Fix.** `ConfinedPath` opens the checked real path one name at a time, from the allowed directory, with `openat` and `O_NOFOLLOW`
(`SecureDirectoryStream`). Loads and digests both read through it. The command also resolves each link once, and its revision names the target, so
a worker that finds another target refuses the task. Targets are compared below the allowed directory, because machines can mount it at different real
paths. A digest now fails if its file was modified meanwhile.

**Rejected.** Opening the real path by name, in which a directory can become a link. Sending the real path as the location: the extension selects the
format, and the targets of content-addressed stores have none.

**Cost.** One `openat` per directory level and MiB, and the worker needs read permission on those directories. The revision of a linked file is longer.

**A load without `revision`** could still combine two files, up to 0.5.0. Each chunk now records the revision that its worker has read, with the link's target
below the allowed directory, and the commit refuses two revisions of one location. Having one worker fix the revision first would have missed a repeated
request. The record needs feature level 2, and lasts while the import is open. Workers of which only some see a link must be sent a `revision`.
`DirectLoadIT.loadsWithoutARevisionDoNotCombineTwoTargetsOfALink` tests it.

**Tests.** In `SharedDirectoryTest`: `linkThatReplacesACheckedNameIsNotFollowed`, `retargetedLinkStillReadsTheCheckedFile`,
`revisionIdentifiesTheTargetOfALink` and `digestOfAModifiedFileFails`.
