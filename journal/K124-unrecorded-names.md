# K124: after an upgrade, a file with permuted columns named a dataset's axes

**Found by** an independent model tester (connectors). **Fixed while the dataset's first file is still at its path.**

**Symptom.** Release 0.3.0 recorded no names, or the units, for a file with a comment or units below its header, and stored a later file with another column order swapped.
Replacing that file as the changelog advises stored it swapped again. Its order then named the axes, so correct files and query files were swapped too, or refused.

**Cause.** The first import with names defines the axes, whatever rows the dataset already has.

**Fix.** If a file's names are unrelated to the dataset's, `UnrecordedNames` reads the header of the dataset's first file, also of a removed one. If that gives another order,
and the file still starts with the stored first chunk, its names decide.

**What remains.** If that file is gone or changed, nothing holds the original order, and columns are matched by position like unrelated names ([K7](K7-ambiguous-text.md)). The command says so when it
gives a dataset with rows its first names, and the changelog tells users to list the columns. Query files and Python use only the recorded names.

**Cost.** An import with unrelated names lists the dataset's files and reads one header.

**Tests.** In `RepeatedImportIT`: `firstFileNamesTheAxesAlthoughItsNamesWereNotRecorded` and `firstNamesOfADatasetWithRowsAreReported`.

## A removed first file in the wrong order

**Found by** an independent model tester (connectors). A regression of this fix, in no release.

**Symptom.** A first file with `y,x` was removed, and corrected files with `x,y` followed. After the upgrade, another `x,y` file was stored as `y,x`, with status 0. With
[unsplit headers](K182-unsplit-header.md), a file in the removed order was stored swapped.

**Cause.** The removed file decided alone, although a user may remove it because of its order.

**Fix.** If the first file is removed, the titles and the order in which new files would be stored are also compared with the oldest present file that is still on disk. A contradiction is refused.
So is a file that only the removed one would reorder.

**Cost.** One more header is read. If the two files disagree, both orders are refused until `--vector-column` decides: the present file may be the swapped one.

**What remains.** If no present file is on disk, a file in the removed order is stored by position. Nothing then distinguishes the dataset from one whose files all had that order.

**Tests.** In `MixedReleaseImportIT`: `removedFirstFileInAnotherOrderCausesARefusal`, `removedFirstFileInTheSameOrderNamesTheAxes`, `titleIsComparedWithThatOfTheOldestPresentFile`,
`removedFirstFileAloneReordersNoColumns` and `laterPresentFileIsComparedIfTheOldestIsDeleted`.
`fileInTheOrderOfThePresentFilesIsAppended` and `fileInTheRemovedOrderIsRefusedAfterThePresentFilesAreDeleted` are expected to fail.

## A first file that needed its own column options

**Symptom.** If the first file had a label column that the command lacks, its header was unreadable, and later files were read by position. This was listed with K7.

**Fix.** If no header has the right dimension, `ColumnRanges` lists each range of adjacent columns, with at most 16 others ignored. The checksum of the stored first chunk selects the right one.

**Cost.** Up to 18 more reads of the header per comparison, and one of the first chunk for each range that contradicts a new file.

**What remains.** Coordinates that were reordered or have other columns between them. Their selections grow exponentially; matching each column with the stored rows is untried.

**Tests.** In `TitleOrderIT`: `comparesFirstFileThatNeedsAnOption` and `firstFileWithFurtherColumnsNamesTheAxes`. `firstFileWithALabelBetweenItsCoordinatesNamesTheAxes` is expected to fail.
