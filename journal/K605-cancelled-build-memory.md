# K605: two workers ran out of memory after a cancelled build

**Found** in a run on 496 workers. A model's review of the code named the paths below. The exit itself was not reproduced, so it is not shown that they caused it.

**Cause, as far as tests show it.** An abandoned call kept its `SubtreeSink`, and through it a shard's row block, after the reservation had ended. Sorts continued after the cancellation, and kept sorted rows on the heap that were no longer reserved.

**Fix.** A closed sink drops its collector, and a closed scratch array its bytes. A shard checks its build after waiting for memory. A sort does so then, after each partition, and before it stores its run.

**Cost.** One catalog lookup per partition.

**Tests.** `SubtreeSinkTest.closedSinkReleasesItsRows` and `ScratchFilesTest.sortsEndWithTheirCancelledBuild`, which fail without the fix. The first version of the latter failed with the fix too: it kept the workers slow, and counted the files of their throughput probes.
