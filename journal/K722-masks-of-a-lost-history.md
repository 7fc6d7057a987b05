# K722: workers kept the masks of a lost history

**Found by** an independent model tester (operator).

**Symptom.** After a restore with running workers, `recover-deletions --discard` and another deletion, queries omitted the rows of the discarded deletion. In the reverse order of backups they returned deleted rows. Scans were right.

**Cause.** `DeletionMasks` keyed its masks by index file and edit revision, and derived a new mask from the latest earlier one. A restore keeps the index files, so the lost history's mask became the base of the new history's.

**Fix.** The history id is part of the key. It comes from the same catalog as the edits of the mask.

**The other caches.** I listed every map and `Memoizer` that outlives a request.

| Cache | Result |
|---|---|
| `MaskCache`, the plans of `ExportService` and `TailPlanner` | Now have the history too. No failure of the last two was reproduced |
| `Workspaces`, `TailCache` | Had it |
| `EditCache`, `ReplacedEditFiles`, `RetainedSamples`, `ShardCache`, `ManifestCache`, `OpenFiles` | Keyed by names with a content hash, and hold only what follows from that content |
| `RecentCatalogs`, `FirstReplicas` | Keyed by `BuildKey`. They only locate the files of a build, which are checksummed |
| The leader's maps | End with its leadership |

The hash in a `BuildKey` covers the revision but not the corrected values, so those keys rely on build ids that do not recur. The id of an unfinished build does recur: see [K1020](K1020-restored-build-file-names.md).

**Cost.** One `findHistoryId` per searched shard of a version with edits.

**Test.** `RestoredMasksTest`, which fails without the fix. The other restore tests restart the workers, and so could not see it.
