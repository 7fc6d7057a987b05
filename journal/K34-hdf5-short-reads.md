# K34: short reads stored wrong HDF5 rows

**Found by** independent model testers (formats, clients).

**How it showed.** A 50,000 x 64 file written with `chunks=True` and imported with `--on-workers` or from S3 gave exit status 0
and 34,955 wrong rows. Fixed-length labels were wrong too, valid gzip and LZF files were called damaged, and a file that was
cut inside its last chunk was accepted from a local path.

**Cause.** `RangeChannel` returns a short read at the end of its cached range, and every channel does at the end of a file.
jHDF 0.13.0 repeats a short read at the position of its first byte, so the rest of the buffer receives the same bytes again.

**Fix.** `MonitoredChannel.read` fills the buffer or throws `EOFException`. The other readers already loop.

**Cost.** None.

**Test.** `ShortReadTest` reads every format with at most 1, 7 and 100 bytes per read, and cut at lengths throughout the file.
Without the fix, four HDF5 files fail the first check and two the second. `formats_hdf5_short_read` passes its six cases.

**Replacing stored rows.** Tried on a cluster in which 0.3.0 had stored the 34,955 wrong rows, after its upgrade. `--skip-imported`
skipped the file. `dataset remove-file`, an import without that option and a build left no wrong row, under new ids, and the nightly
command then skipped the file again.
