# K60: valid HDF5 files were called damaged

**Found by** independent model testers (formats, scale).

**How it showed.** "Truncated, damaged or not HDF5" for filtered string labels, a boolean attribute or sibling under
`libver="latest"`, a finite `maxshape` with unwritten index pages, 140,000 chunks in a resizable dataset, and chunked rows
beyond 2^31.

**Cause.** jHDF 0.13.0, its newest version, parses every message of every member of a group, and fails on a datatype or layout
that it does not know. Its array indexes lack pages, its chunk lookup takes `int` coordinates, and its fractal heap misjudges
block sizes. One message covered all failures.

**Options.** Wrapping jHDF's datasets cannot work: the constructor of an object header already fails on a boolean attribute.
Refusing these files by name would refuse ordinary h5py output. The HDF5 C library cannot read through a channel, and would
follow external links.

**Fix.** The reader walks the structures that jHDF misreads: object headers, links, version 2 B-trees, fractal heaps and the six
chunk indexes. It parses only the messages that it needs, and looks chunks up on demand, where jHDF loaded the whole index for
every task. jHDF still parses the superblock, old-style groups, datatypes, dataspaces, the filter pipeline and global heaps, and
verifies checksums. A valid feature that no test covers is refused by name: other filters, compact, virtual and external datasets,
layout versions before 3, shared message tables, compressed heaps and unfiltered partial chunks.

**Cost.** About 900 lines of format code that the project must maintain.

**Test.** `Hdf5LayoutsTest`, `RareFormsTest` and `RandomFilesIT`. With the previous reader, 63 of the 78 cases of the first two and
`Hdf5LinksTest` fail. `AllFormatsTest` now requires the right rows from a dataset with a resizable second axis, which was refused.

Run once, all equal to h5py: 700 random files each from HDF5 1.14.6 and 2.1.0; 300,000 chunks under the fixed array, the extensible
array and both B-trees; groups of 40,000 links; 4-byte addresses; the three string paddings; gzip after bitshuffle with LZ4.
