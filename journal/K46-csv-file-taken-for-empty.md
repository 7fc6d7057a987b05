# K46: a CSV file with rows was skipped as having only a header

**Found by** an independent model tester (formats).

**Symptom.** Of two files with the header `,0,1,2,3,text`, the second was omitted with exit status 0 if its row 0 had a quoted field of 300 KB or a
quote escaped with a backslash. So was a `part-*` file that was cut inside row 0 or filled with zero bytes.

**Cause.** `CsvLayout` took the end of the sample (256 KiB, 100 records or the first quoting error) for the end of the file. `VectorFiles` did not
require the only line of a `part-*` file to be a header.

**Fix.** The sample records whether it reached the end of the file, and only then can a file be empty. A sample without two records from the first
number on grows eightfold, up to 16 MiB and 6,400 records, so a long first row or a long comment is read. A record that the end of the sample may have
cut is dropped from it. The only line of any file must name the columns of another file, of the dataset or of the options.

**Cost.** A large file without numbers is sampled three times before it is refused.

**Tests.** In `TextRowsTest`: `readsFirstRowThatExceedsTheSample`, `refusesUnreadableFirstRowBelowAHeader` and `refusesDamagedPartition`.
