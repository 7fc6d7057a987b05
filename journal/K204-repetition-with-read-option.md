# K204: a repetition with another read option duplicated rows

**Found by** an independent model tester (clients). **Fixed.**

**Symptom.** A command was killed after its commit, and repeated with `--header=true`. The dataset then had the file twice.

**Cause.** Unacknowledged imports were found by the whole fingerprint, which includes the read options.

**Fix.** The cluster and the command compare only the digest of the bytes. A file that was recorded on S3 and is now local, or the reverse, counts as possibly moved.

**Cost.** Another part of the same file, such as a second HDF5 dataset, is refused too until the interrupted import is acknowledged.

**Tests.** `ConcurrentImportIT.repetitionWithAnotherReadOptionIsRefused` and `repetitionFromAnotherKindOfStorageIsRefused`.
