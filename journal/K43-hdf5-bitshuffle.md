# K43: bitshuffle with LZ4 stored compressed bytes

**Found by** an independent model tester (formats).

**How it showed.** uint8 rows in chunks of (1000, 64) with `hdf5plugin.Bitshuffle()` imported with exit status 0, and 208 of
2,000 rows differed. Integer labels were wrong too, and float files were refused for a NaN that they did not hold.

**Cause.** jHDF rounds the number of blocks down and copies the last, still compressed block to the output. No test covered
the filter, and nothing checked a decoded chunk's size.

**Fix.** `Hdf5BlockFilters` decodes bitshuffle (plain, LZ4 and Zstandard) and LZ4 with the codecs' own libraries, and checks
each block's size. `Hdf5Filters` allocates no more than the chunk's size, requires exactly that size, and refuses any other
filter by its name.

**Cost.** None measured. The project now owns about 100 lines of block framing.

**Test.** `Hdf5LayoutsTest.readsTheWrittenRows`, `readsFilteredLabels` and `refusesChunkOfAnotherSize`, and `RandomFilesIT`.
