# K259: the systemd unit refused `mincore`

**Found in** a test of release 0.4.0 under the unit's system call filter.

**Symptom.** Cell files were reported as damaged, and partial boxes took twice as long.

**Cause.** `MappedByteSource` asks `MemorySegment.isLoaded` whether a region is in the page cache. That calls `mincore`, which systemd's `@system-service` lacks.
The JDK then throws an `IOException` that the method does not declare, and the caller took it for a failed read.

**Fix.** The unit allows `mincore`. Independently, a failed check now means "not cached", so the region is read with `pread`. That alone ends the false reports
under any other filter, but gives up the mapping, which saves a third of a box's time ([box-cells](box-cells.md)).

**Other calls.** `strace` on the whole demo, tracing only what `@system-service` lacks, showed `mincore` and nothing else. The demo covers neither TLS nor S3.
The other optional calls, `mmap`, `madvise` and `setpriority`, already tolerated a refusal.

**Tests.** `ReleaseArchiveIT.unitAllowsEverySystemCallOfTheDemo` repeats that trace against the shipped unit, and names `mincore` without the fix. `MappedByteSourceTest` covers the refusal.
