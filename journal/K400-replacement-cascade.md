# K400: one replacement of row files causes others

**Status.** Open. It came with [row file sources](row-file-sources.md), and no answer was wrong.

**Symptom.** The third night at [2 billion rows](two-billion-rows.md), on 400 one-core workers under the standard load, had no fault. It was cancelled after 510 s.
The median query then took 68 s, and 17,697 failed. Prints took about a second again two minutes after the cancellation, when the load had ended.
A night with a print every 4 s had begun the same sequence when it was stopped after 160 s.

| Seconds into the night | Event |
|--:|---|
| 60 | Over two thirds of the shards are done. `worker-339`, the last to finish in the first night, fails a throughput probe |
| 61 | Its 6 row files are replaced, so all workers scan their chunks, and each waiting builder calls all of them |
| 65 to 98 | Other holders are late or fail probes. The leader alone replaces 497 more row files, in five generations |
| 160 | A connection is silent for 5 s, and the build returns to its pass, which never ends |
| 510 | The leader has replaced 2,356 of about 4,200 row files. The pass has run 55,811 tasks instead of 5,100 |

**Cause.** Three feedback loops, of which the first is shown by the test and the others by logs and profiles.

1. A replacement costs every worker a scan of its chunks. Any single pull that is silent for 8 s starts the next one, which discards that scan. With 1,200 pulls
   that call 400 workers each, some pull always is. Nothing compares the cost of waiting with that of the replacement.
2. The throughput probe takes a saturated processor for a slow disk. A worker that counts as slow loses its row files at once, even while it delivers rows.
3. Its searches go to replicas without row files, which read candidates from cold chunks. In the collapse, `ChunkRowService.measureChunk` was a third of a worker's samples,
   and the kernel took 30% of the core. The load that took 9% of an idle worker's core then exceeded the capacity.

**What has not sufficed.** Counting a pull's delay from its last page ended the same collapse on 36 workers; see the run's entry.

**Proposed fix.** Only the leader replaces the row files of a live worker, and only if its remaining shards, at its measured rate, would take longer than a pass.
While a generation's scan runs, only a worker that is down or lacks a file starts another. The probe discounts a target whose processor is busy.
The scan should also keep its results across generations.

**Test.** `BusyHolderTest.lossOfOneHolderLeavesTheRowFilesOfBusyOnesInUse` kills one of six busy workers, and five lose their row files.
