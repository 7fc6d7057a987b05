# K774: one full data directory disables a worker whose other one has space

**Fixed.** Found by an independent tester (disks).

**Symptom.** An unrelated file filled the volume of one directory. The worker reported 0 usable bytes although its other directory had 70 GB, and on three workers
an import got 503. It recovered within 8 s once the file was deleted.

**Cause.** `DiskProbe` writes a byte to each directory, and took any error for a failure of the whole disk. That rule is meant for a directory that
[fails](data-directories.md), whereas a full one still lists, deletes and syncs, and gets no new files.

**Fix.** After a failed write, the probe asks for that directory's free space. Below 1 MiB it goes on to the next directory, unless all have failed. The warning names the directory's position.
The error's text was rejected as the criterion, since it depends on the locale. A directory without free inodes still counts as failed, because new files would be sent to it.

**Cost.** One query of the free space per failed write.

**Tests.** `DiskProbeTest`; `diskWithSpaceInOneDirectoryIsWritable` was the expected failure.
