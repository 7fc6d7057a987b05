# K51: an unwritten label chunk blanked or shifted later labels

**Found by** an independent model tester (formats).

**How it showed.** With one chunk of a resizable label dataset unwritten, the import succeeded, and later labels were empty or
belonged to other rows.

**Cause.** jHDF's slice reader leaves zeros for a missing chunk, and its extensible array does not count an undefined entry.

**Fix.** Labels and rows use the same `Hdf5Chunks`, which looks each chunk up by its coordinates and refuses a missing one with
the dataset and the row.

**Cost.** None.

**Test.** `Hdf5LayoutsTest.refusesValidDatasetWithItsCause`.
