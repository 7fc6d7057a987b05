# K219: `--skip-imported` refused independent sorted or sparse files

**Obsolete since 0.5.0,** in which [`--replace-by`](deletion.md#replacing-by-a-key) has replaced the overlap detection and its tests.

**Found by** an independent model tester (imports). **Fixed, except for nearly equal files.** A regression of [K5](K5-renamed-partial-copy.md), in no release.

**Symptom.** Daily files of sorted ratings, or of `hour,rain` with 90% zeros, were refused as versions of each other.

**Cause.** Evenly spaced samples of sorted files fall into the same runs. A fixed axis makes all rows distinct, so equal rows seemed too rare for chance.

**Fix.** `StoredRowCheck` also compares up to 127 pairs of adjacent rows at which the value changes, and tolerates one mismatch in 32. `ReorderedCopyCheck` needs 31/32
instead of three quarters if the common samples have the same order and most rows repeat a value of the previous row. That fraction falls to three quarters for a shorter new file, which can be a filtered copy.

**Cost.** A renamed copy with such repeated values is appended if over 1/32 of its rows were edited, as in 0.3.0. A sparse signal takes up to 400 row requests for each held file.

**Regression,** found by an independent model tester (imports). Copies with 3 of 100 dense rows edited, or 250 of 5,000 beside a constant column, were appended. Both relaxations now need repeated values
on an axis that varies (`copyWithAdjacentEditedRowsIsRefused`). A copy with 2 of 30 rows edited was appended with or without them; K5 has its fix.

**Failed attempt.** An independent model tester (readers) found that this rule reads only 1,024 rows, so a signal that starts with more zeros counts as constant, and its file is refused at three quarters.
Counting such an axis if any later row differed from both adjacent rows fixed that. But another tester then had an edited copy of a dense table appended, because of one late value in a flag column
(`editedCopyWithAPiecewiseConstantAxisIsRefused`). Duplicate rows are worse than a refusal, so the change was undone.

**What remains.** Two days with one peak each have the same bytes as a file and its copy with two corrected rows. A much shorter day resembles a filtered copy. Any threshold has files on both sides,
and a refusal is safer than duplicate rows.

**Tests.** In `OverlappingFileIT`: `sortedFilesWithSimilarRunLengthsAreAppended`, `sparseSignalsOnAFixedAxisAreAppended`, `denseCopyWithEveryTenthRowEditedIsRefused` and `filteredCopyIsRefused`.
`signalsWithOnePeakEachAreAppended` and `sparseSignalsThatStartWithManyZerosAreAppended` are expected to fail.
