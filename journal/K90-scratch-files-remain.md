# K90: scratch files survived the deletion of their dataset

**Found by** independent model testers (storage, limits).

| How it showed | Cause | Fix |
|---|---|---|
| `tmp-*` files remained after a worker was killed and the build was cancelled | A sort finished after its workspace was discarded | `ShuffleStore` discards such a file at once. This came with [rebuild-under-load](rebuild-under-load.md), without a test |
| One remained after a disk had been read-only | The deletion was tried once | `BlobStore` remembers each failed deletion of a temporary file, and every pass of the reconciler repeats it |

A restart already deleted all temporary files, so the names need not be durable.

**Cost.** None.

**Tests.** `ScratchFilesTest`, and `FailedDiskTest.deletesTemporaryFilesOnceTheDiskIsWritableAgain`.
