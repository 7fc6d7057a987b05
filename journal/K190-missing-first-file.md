# K190: the search for a dataset's first file failed or gave up

**Found by** an independent model tester (imports). **Fixed.** Gaps of [K124](K124-unrecorded-names.md) and [K164](K164-compressed-first-file.md).

| Symptom | Cause | Fix |
|---|---|---|
| After `scan [2024-01-05].csv`, an import with new names failed with "Invalid range" | The name with `.gz` does not exist, so it was compiled as a glob | An invalid pattern counts as a missing file |
| With the first file deleted, a reordered file was stored swapped, although the command skipped held files with the other order | Only the first file was consulted | The oldest skipped file causes a refusal. It cannot decide, since it may have been stored swapped itself |

**What remains.** Without the first file or a skipped one, columns are matched by position, which is listed with [K7](K7-ambiguous-text.md).

**Tests.** In `MixedReleaseImportIT`: `nameOfTheFirstFileIsNoPattern` and `skippedFileInAnotherOrderCausesARefusalIfTheFirstFileIsDeleted`.
