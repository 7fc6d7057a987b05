# K45: a nested Parquet field was read in place of the selected column

**Found by** an independent model tester (formats).

**How it showed.** With a struct field `examiner.id` before the column `id`, `--label-column id` stored the examiners' ids. The
same happened to coordinates, two columns of one name stored the first twice, and a name with a dot was called damaged.

**Cause.** Hardwood 1.0.1 turns a column's index back into its leaf name, and takes the first leaf of that name at any depth.

**Failed attempt.** Hardwood 1.1.0 selects by the full path, and read all 150 random Parquet files rightly. But it fetches a
whole column chunk that has no page index, which is pyarrow's default: a file of 293 MiB needed a heap of 256 to 1,024 MiB, where
1.0.1 needed 128. By its source it also refuses a column chunk above 2 GiB.

**Fix.** The reader takes each column chunk by its index and passes its pages to Hardwood's page decoder
([K61](K61-decoder-memory.md)), so no name is resolved by the library. It also checks that each column has exactly the rows of its
row group. A name that matches two columns only in other letter cases is refused, in every format.

**Cost.** The reader depends on Hardwood's internal classes, so an upgrade of the library needs changes here.

**Test.** `ParquetColumnsTest` and `RandomFilesIT`.
