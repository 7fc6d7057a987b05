# K90: scratch files survived the deletion of their dataset

**Found by** independent model testers (storage, limits).

| How it showed | Cause | Fix |
|---|---|---|
| `tmp-*` files remained after a worker was killed and the build was cancelled | A sort finished after its workspace was discarded | `ShuffleStore` discards such a file at once. This came with [rebuild-under-load](rebuild-under-load.md), without a test |
| One remained after a disk had been read-only | The deletion was tried once | `BlobStore` remembers each failed deletion of a temporary file, and every pass of the reconciler repeats it |

A restart already deleted all temporary files, so the names need not be durable.

**A 409 in the testers' script.** Its control, which kills no worker, twice got 409 for its cancellation. The script cancels 3 s after it sees the phase `shards`,
whatever the build's state is then. The most likely cause is thus a build that had already published its version, for which 409 is the documented reply.

| Run, with a load average of 70 to 180 on 32 cores | Result |
|---|---|
| The unchanged script | The control passed 3 of 3 times, and the case with the kill 1 of 1 |
| The cancellation is delayed until the version exists | 409 "already committed" in 3 of 3 runs. The phase `shards` took 5.7, 9.1 and 14.2 s, and no build failed |

The details of the two replies were not available, and the script was not run on an idle machine, so this is an inference. No fault of the product was seen.

**Cost.** None.

**Tests.** `ScratchFilesTest`, and `FailedDiskTest.deletesTemporaryFilesOnceTheDiskIsWritableAgain`.
