# K5: `--skip-imported` appended a renamed partial copy

**Obsolete since 0.5.0,** in which [`--replace-by`](deletion.md#replacing-by-a-key) has replaced the overlap detection and its tests.

**Found by** the project's own records ([file-identity](file-identity.md)). **Fixed, except for small overlaps.**

**Symptom.** A file of 100 rows was appended beside a copy of its first 60 under another name, if the copy ended inside a number or came second. And if an earlier
release had recorded the name of a link, the link's new target was refused as a changed file.

**Cause.** The catalog has one checksum per chunk, which a shorter file or one wrong value cannot match. Recorded names were resolved with today's links.

**Fix.** `StoredRowCheck` reads the first row of every held file. If a new file starts with one of them, it compares up to 16 evenly spaced rows, which span at least
half of the shorter file. It refuses the file if four distinct rows match and none differs, or one of 16. A recorded link is no longer resolved if the command
has that file's contents under another name.

That first version missed a file whose first row had changed, or which had at most four rows. The check now also reads the middle row of every held file, or row 512 if that is earlier,
and seeks both anchors among the first 1,024 rows of a new file. A match aligns the files, and the samples start there. The common rows must be half of the shorter file,
because runs that start and end with the same reference rows overlap too. A file of at most four rows is compared whole, apart from its last value.

That still missed a sorted or shuffled copy. The check now seeks both anchors in the whole new file, and if it finds them, 16 evenly spaced rows of the held file. It refuses the file if all occur,
and three quarters of them exactly once: with few distinct rows, unrelated files contain each other's rows, but repeatedly.

Two anchors still missed a rotated log, an excerpt, and a reordered copy that had lost rows. `StoredRows` now reads evenly spaced anchors from the first row of each held file to its last: eight per length of the shortest new file,
but at least 1/4,096 of the dataset apart. They are sought in the whole new file, and the 16 rows around a match exclude chance. An overlap of 130 rows is refused whatever the lengths.
The middle row of a file that fits between two anchors is sought in the latest version.

`ReorderedCopyCheck` also refuses a file that shares three quarters of the shorter one in any order. Independent files of small integers do that too, so it first estimates the probability
of two equal rows from the new file's own duplicates, and requires that chance explains at most half.

Importing 235 independent files beside 365 held ones, for twelve kinds of data, showed two wrong refusals. Sparse files matched in 16 samples, so samples with few distinct rows now need a confirmation by 128.
A long file of ratings contained all rows of a short one, so that probability is now estimated too.

**Rejected.** A hash of the first rows in the fingerprint: it would protect only future imports, and change the keys of interrupted ones.

**What remains.**

| Case | Reason |
|---|---|
| A short overlap, a reordered one below three quarters, or a reordered copy of under 4 rows | The same bytes are two runs that share reference rows, which must be appended. Any threshold has files on both sides |
| A reordered part that is short or repeats its rows | It equals an independent draw from few possible rows |
| An overlap between two anchors | Finding any n consecutive rows needs every n-th stored row, since the catalog's checksums cover whole chunks. Every command would read a fixed part of the dataset. The index lacks the files since the last build |
| With `--on-workers`, a copy that only rows after the first chunk show | The command would parse all input in one thread, which that option exists to avoid |

**Cost.** A command with new files makes up to 4,096 row requests, and four per held file, 16 at a time. It fails while the chunk of such a row is unreadable. It parses every new file once more, in one thread.
Measured once on an overloaded machine, 10 new rows beside 100,000 took 12 s instead of 7, and 8,000,000 beside 1,200,000 took 23 s instead of 10.
Files that share rows by chance take further requests: 235 beside 365 took from 15 to 102 s, against 6 s without common rows.

**Tests.** In `RepeatedImportIT`: `renamedPartialCopyIsRefused`, `renamedFileWithAnotherFirstRowIsRefused`, `renamedPartialCopyOfThreeRowsIsRefused`, `fileThatSharesOnlyItsFirstRowsIsAppended`,
`filesWithTheSameReferenceRowsAreAppended`, `newTargetOfARecordedLinkIsAppended`, `renamedFileWithReorderedRowsIsRefused`, `renamedFileWithShuffledRowsIsRefused`,
`filesWithFewDistinctRowsAreAppended`, `renamedExcerptIsRefused` and `reorderedCopyOfAShortFileIsRefused`. All of `OverlappingFileIT`, in which
`excerptBetweenTwoAnchorsIsRefusedWithoutAnIndex` and `rotatedLogWithAShortOverlapIsRefused` are expected to fail.

## Short copies with edited rows

A renamed file of 30 rows with 2 edited ones was appended. If the shorter file has 16 to 171 rows and an anchor matches, `ReorderedCopyCheck` now compares all rows, and refuses at 7/8 of the longer file.
A file with a repeated row, or an axis with at most a quarter distinct values, is exempt: a dry day shares 22 of 24 rows with one that has two hours of rain.
That takes up to 195 row requests per such pair. The tests are `OverlappingFileIT.shortCopyWithEditedRowsIsRefused` and `shortSignalWithoutAnEventIsAppended`.

## The final rules

These gain no further cases, since [exact identity](identity-at-commit.md) now covers every import. A new file is refused if, with a held one, it has:

- the same rows in another column order;
- a first chunk with which the new file starts;
- consecutive common rows from the start of one file to the end of either, which are at least 130 or half of the shorter file, and include an anchor.
  Samples of up to 16 rows decide, and in a sorted or sparse file also 31/32 of up to 254 rows at which the value changes; if at most 128 rows are common, one of the two before their last must be equal too;
- at most four rows, with at least four distinct values, that start the other file, apart from their last value;
- each of up to 16 evenly spaced rows of the held file, in any order, and three quarters of them exactly once, and then each of up to 128. The held file must have at least 4 rows and not be longer.
  If it is shorter and has fewer than 16, no row may repeat in the new file or among the anchors;
- three quarters of the shorter file in any order, by a sample, if those are over 128 rows and rows repeat too rarely for chance to explain them.
  Up to 31/32 are needed if they have the same order and most rows repeat a value of the previous row, on an axis that is not constant;
- 7/8 of the rows of both files in any order, if the shorter has 16 to 171 rows, and the new one has no repeated row and no axis of few distinct values.

The anchors are evenly spaced rows that a command with new files reads from the cluster: up to 4,096, and four for each held file. A new file that fits between two is also sought in the latest version.
