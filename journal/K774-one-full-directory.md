# K774: one full data directory disables a worker whose other one has space

**Open.** Found by an independent tester (disks).

**Symptom.** An unrelated file filled the volume of one directory. The worker reported 0 usable bytes although its other directory had 70 GB, and on three workers
an import got 503. It recovered within 8 s once the file was deleted.

**Cause.** `DiskProbe` writes a byte to each directory, and takes any error for a failure of the whole disk. That rule is meant for a directory that
[fails](data-directories.md), whereas a full one still lists, deletes and syncs.

**What a fix needs.** `Disk` must report the free space of each directory, so that the probe can excuse a full one while another has space. It must then go on to the
later directories, and its warning should name the directory. That was not attempted.

**Test.** `DiskProbeTest.diskWithSpaceInOneDirectoryIsWritable`, expected to fail.
