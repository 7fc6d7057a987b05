# K97: units or a comment replaced the column names

**Found by** an independent model tester (clients).

**Symptom.** Below `height,width,depth`, the line `mm,mm,mm` became the header, and a comment left the file without one. The columns were then read by
position, so axes were swapped in imports and in query files, with exit status 0.

**Cause.** Unless an option named a column, only the line directly above the first numbers could be the header.

**Fix.** `CsvHeader` considers every line above the rows that has one name per column. Among several it prefers, in this order: distinct names; a name of
the dataset's axes; not units below another candidate; not a comment; not a sentence such as `Spectra, raw`. If two delimited lines remain, the file is refused
until `--vector-column` names the columns. Comments, space-separated lines and those of a single column are usually titles, so the last of those wins.

[K117](K117-title-replaces-header.md) and [K119](K119-distant-titles.md) revised these preferences.

**Same kind.** A row of a headerless file is refused if it has a value in a leading column that was empty in the sample; that axis used to be lost.

**Cost.** Files with two lines of names are refused. A dataset that has recorded units as its column names keeps them, and reads later files by position.
[K124](K124-unrecorded-names.md) limits that.

**What remains.** In the first file of a dataset, a comment below a commented header, or a line below a space-separated one, can replace it if it has one word per column and no units.
Its rows are right. A later file, query file or data frame with the same words in another order is refused. It is read by position if its names only resemble them, or once the first file is removed from the dataset.

| Attempt | Result |
|---|---|
| Prefer single letters, or one word with numbers, as in `x y` and `dim_0 dim_1` | Kept. It does not help `# height width` above `# checked twice` |
| Refuse two such lines, as in comma-separated text | Built. It refused `numpy.savetxt(header="Glass spectra\nheight width")`, which release 0.3.0 reads rightly |
| Refuse them unless the first is capitalized like a sentence | Built. Of the [second corpus](import-compatibility.md#second-corpus), it refused 29 files with wrong names and 6 valid ones. It also refused `Steel Oslo` above `Fe% Ni%`, a case of [K117](K117-title-replaces-header.md) |
| Compare the line that was not selected with that of the first file, as [K182](K182-unsplit-header.md) does for titles | Kept, for files without a label column. It also covers `Glass,Oslo` above `m,s`, and a heading below the header. An import of files with such a line, also one of units, reads the start of the first file |
| Record both lines | Kept. An import sends the words of up to 16 such lines as `title_words`, and the catalog keeps those of the first file until it is removed, in an optional field of format 5. They are checked like the aliases of [K245](K245-later-column-names.md), and never reorder columns. A query file whose title permutes them needs `--query-column` |

These two files differ only in the meaning of their words, so no rule on their form finds both headers.

**Tests.** In `TextRowsTest`: `findsTheHeaderAmongTitlesUnitsAndComments`, `namesOfTheDatasetIdentifyTheHeader` and `refusesTextWithTheCause`.
`prefersSystematicNamesToFreeText` covers the preference, and `findsCommentedHeaderAboveAnotherComment` is expected to fail.
`TitleOrderTest.refusesReorderedLineThatWasNotTakenForTheHeader` and `TitleOrderIT` cover the comparison, and `ColumnAliasIT` the recorded lines.
