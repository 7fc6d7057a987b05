# K44: HDF5 links imported another dataset, and left the allowed directories

**Found by** independent model testers (formats, stress).

**How it showed.** A `train` that was an external link made a worker read a file outside `GNGTREE_IMPORT_SOURCES`, or store
the linking file's bytes at the target's address. A soft link `train`, or a matrix in a group, let `test` count as the only matrix.

**Cause.** jHDF's `getDatasetByPath` opens an external link's file itself. The default was chosen among the root group's hard links.

**Fix.** `Hdf5Hierarchy` resolves each path itself and refuses an external link, also behind a soft link and for labels. The
reader no longer creates a jHDF `HdfFile`, so no code that could open a second file is reachable. External and virtual
datasets are refused by name. The default is the root's `train`, or else the only candidate in the whole file. An external
link, the shape (n, 1, d) and a column of arrays count as candidates, so that no other matrix is stored in their place; a
stack of images does not.

**Cost.** A file without `train` that has a second matrix in a group, or an external link, now needs `--vector-column`. Without
`train` or that option, each open reads the header of every object.

**Test.** `Hdf5LinksTest`.
