# K700: two commits of one file name deleted each other's file

**Found by** an independent model tester (core).

**Symptom.** On a worker with two data directories, overlapping uploads of one chunk left no file, although the import committed: 7 of 183 imports with four uploads each.

**Cause.** `CombinedDisk.renameFile` renamed within one directory, and then deleted the target name in the others, without a lock. Temporary files alternate between the directories,
so both commits renamed, and each deleted the other's result. Builds, fetches and repairs commit through the same method.

**The same kind.** Readers had no protection either. An open or a listing visits the directories in turn. It missed a name if the new file arrived in a directory that it had passed,
and the old one went from a directory that it had yet to visit. A miss counts as a lost replica. Nobody had reported this; the new test shows it.

**Fix.** Renames to a name and its deletions hold a lock of that name. An open that finds nothing searches again under the lock. A rename adds its name to every running listing before it deletes the replaced file.

| Rejected | Why |
|---|---|
| One lock for the disk, or striped locks | The lock spans an fsync, so commits would queue, and a hung device would block the files of the others |
| A read-write lock between listings and deletions | A slow listing would hold up every commit |
| Choosing the directory by a hash of the name | The name is unknown when the temporary file is created, and it would ignore free space |

**Cost.** Opening an absent file searches the directories twice. A worker with one directory does not use this class.

**Tests.** `CombinedDiskTest.overlappingRenamesToOneNameKeepOneFile` and `readerFindsANameThatMovesToADirectoryThatItHasPassed`. All three cases fail without the fix.
