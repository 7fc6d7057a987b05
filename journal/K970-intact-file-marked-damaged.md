# K970: errors of other causes marked an intact file as damaged

**Fixed.** Found by a review of the code, and shown by unit tests only.

**Symptom.** A worker stopped listing an intact file, durably, when its reader failed to write the output, when the process had no file descriptor left, or when a shutdown interrupted the read.
By the code, a disk that fills while a patch is applied thus took the base index out of service. A listed file returns once it is checked, but an orphaned one did not.

**Cause.** `BlobStore` and `OpenFiles` took every I/O error during a read for one of that file.

**Fix.** Both use `BlobStore.indicatesDamage`. `MonitoredDisk` gives the errors of writes their own type. The opposite rule, that only the source's errors count, was rejected, since decoders report bad contents with several types.
Exhausted descriptors are recognized by the English text of the error; in another locale they still mark the file.

The same review suspected `RowFileReader.reportFailure`. It marks no file: it has the chunks supply that shard's rows for one build, which is right after a consumer's failure too, because no other worker can read that partition.

**Cost.** None on a successful read.

**Tests.** In `BlobStoreTest`, `failedWriteOfTheReaderLeavesItsSourceIntact`, `interruptedReadLeavesTheFileIntact` and `failedOpenMarksTheFileUnlessDescriptorsAreExhausted` failed before the fix.
