# K229: a repeated byte order mark became part of a label

**Found by** a model developer, from a lead of an independent model tester. **Fixed.**

**Symptom.** In CSV whose gzip members were appended with the encoding `utf-8-sig`, the first label of each later member started with U+FEFF. An empty member refused the file.

**Cause.** Only the mark at the start of the text was removed.

**Fix.** If the text starts with a mark, `ByteOrderMarkFilter` removes one at the start of any line, which also covers `cat a.csv b.csv`. Other text is unchanged.

**Regression,** found by an independent model tester (imports). Before a coordinate, the mark had refused the numeric or commented header of a later part, which then became a row or was skipped.
If the first column is a coordinate, the mark now stays and refuses the file, as in 0.3.0: `RareFormsTest.headerAfterALaterByteOrderMarkIsRefused`.

**Cost.** In such a file, a label in the first column needs quotes to start with U+FEFF.

**Test.** `RareFormsTest.byteOrderMarksOfAppendedGzipMembersAreNoPartOfLabels`.
