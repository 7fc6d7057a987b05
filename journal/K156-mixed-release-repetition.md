# K156: a repetition by a command of another release duplicated rows

**Found by** an independent model tester (connectors). **Fixed.** Mostly a regression of [K151](K151-resumed-old-chunks.md), in no release.

**Symptom.** The reply to a commit was lost. A 0.4.0 command that repeated a 0.3.0 one on a 0.3.0 cluster appended the rows again, as did a 0.3.0 command after a 0.4.0 one.
A 0.3.0 command that retried its commit across the upgrade committed beside its repetition.

**Cause.** K151 put the reader version into the idempotency key, and 0.3.0 neither sends nor reads the list of unacknowledged imports.

**Fix.** The key is again that of 0.2.0 and 0.3.0, and the opening request carries the version as `reader_version`. Keys can still differ, as when the releases
find other headers ([K118](K118-repeated-import-format.md)), so each rule below also holds for another key with a common fingerprint.

| Earlier import | Request | Result |
|---|---|---|
| Open | Another `reader_version`, or none on one side | The same log entry aborts the earlier import, so it cannot race with a late commit. Every release then takes the next key |
| Unacknowledged | The same key | Reported as a repetition |
| Unacknowledged, another key | With a `reader_version` | The command finds it in `unacknowledged_imports` |
| Unacknowledged, another key, with a `reader_version` | Without one | 409 |
| Any, on a cluster before 0.4.0 | With a `reader_version` | The cluster refuses the unknown field, and the command explains that |

**Failed attempt.** Aborting only the import with the same key. A 0.3.0 command for a file with a comment below its header still committed beside its repetition.

**Rejected.** Sending the version in a header, which old clusters ignore. They cannot report an import with another key, so both directions would still duplicate
such a file, and their workers would misread files for the new command. A second key for imports with old chunks: an old command would not look there.

**Cost.** `dataset import` of 0.4.0 needs a cluster of 0.4.0. Commands of two releases that import a common file at the same time abort each other.
Each opening request passes over the catalog's imports once more. The catalog has one more optional field; entries without it replay as before.

**Tests.** `MixedReleaseImportIT`, and in `RepeatedImportIT` `keyDependsOnlyOnTheCommandAndTheContents`, which pins the old key again.
Real processes of 0.2.0, 0.3.0 and 0.4.0 were also combined as first command, repetition and cluster, with and without an upgrade in between. The first command was killed before or
after its commit, or kept retrying it. The inputs were a plain CSV file, one with a comment below its header, a directory link, `link/..` and HDF5 on the workers.
