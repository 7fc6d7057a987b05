# K1106: a test's erasure of a disk raced with its running member

**Found by** a run of CI, once. It is a fault of the test.

**Cause.** `StorageFailureTest.leaderWithWriteErrorFailsAndOthersContinue` deletes the directory of a running leader. That member removed its own bootstrap marker meanwhile, and the recursive deletion threw `NoSuchFileException`.

**Fix.** `LoopbackGroup.eraseDisk` renames the directory, and deletes it then. The member still loses all its files, now at one instant. The test's steps and assertions are unchanged.
