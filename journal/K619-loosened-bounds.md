# K619: two test bounds were loosened

**Found by** the [final check of 0.5.0](final-check-0.5.0.md).

**`IndexPatchTest`** had an allowance for a holder's reads of its own codebook file. It hid real work: the holder read, verified and parsed the whole file for each of its 16 entries, which was 2.3 MB
of a night's 4.0 MB in that test. It now does so once, remembers each entry's position and checksum, and reads only that entry. The test counts all reads again, as its first version did, and the codebook messages too.
It failed on four of four seeds with a read per entry, and passes on twelve of twelve.

**`SmallHeapTest`** bounded a scratch file at 12 bytes per row, for the values and packed ids that it held in 0.4.0. A run now also holds the statistics of each of its partitions, from which the pass counts the tree nodes.
Their size follows the tree nodes, not the rows. The test has 190 rows per partition and 280 subtrees, so they take up to 2.6 bytes per row, beside 10.3 for the rows. A bound of 12 on the sum therefore fails for any tree with that many subtrees.
The test now skips the statistics and applies the old bound to the rest. It keeps the 13 bytes for the whole file, and the rows per run.
