# K400: one replacement of row files causes others

**Status.** Fixed in the build: [the leader decides](#the-leader-decides) every replacement. A query load that exceeds the capacity can [still stall a night](#what-remains).
It came with [row file sources](row-file-sources.md), and no answer was wrong.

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

## What did not suffice

| Attempt | Result |
|---|---|
| Counting a pull's delay from its last page | Ended the collapse on 36 workers, but not on 400 |
| A backoff of 4 minutes for late calls after the first replacement, and at most two slow marks | Failed connections stayed unlimited: 7 s without packets replaced 7 of 12 holders. Three stragglers after a loss held a build for 9 to 41 minutes (both simulated) |

## The leader decides

[One rule](holder-replacement.md) has since replaced the thresholds of this section.

A `SourceCall` retries a call for row files until it succeeds or they are replaced, and reports its delay to the leader. A call for chunks is tried three times after
connection timeouts, because its substitutes would sort the chunks again. The *scan time* is estimated from the input, at 128 MB/s per core: 20 s for 10M rows.

| Evidence against a holder | Its row files are replaced |
|---|---|
| Heartbeat timeout, a refused call from the leader, a missing or damaged file | At once |
| Two callers have waited for the scan time plus 8 s, or one for twice that | If the wait is also eight times, or two minutes above, the one that a quarter of the holders exceed. A call that delivers rows counts half |
| The same without that comparison | After the scan time plus 30 s of failed calls, or 10 minutes of late ones |
| A slow mark | Once a caller has waited for the scan time |
| The dispatcher predicts that it ends 1.5 scan times plus 8 s after the median holder | Once the median holder is half done, for at most one holder in 20 |

No replacement starts during the scan time of the previous one, and no delay in it counts. The delays of a caller that is slow or replaced itself do not count either.

**A loss keeps earlier work.** Each generation adds replacements for its own shards only, and the leader starts their scan on all workers at once. A pull stays in the generation of the pass,
and asks for replacements only where a call fails or is late. It thus keeps its [prefetched replies](build-barriers.md), even those of a dead holder. A replaced straggler does not scan its own chunks.

**The probe** passes a worker whose processor is saturated. One that uses over a quarter of its cores must exceed three times the limits twice. The probe first waits for a reply from a
peer that it has not called for 20 s. **A slow worker keeps its searches** unless they are late too, and at most one worker in 50 loses them.

| Simulated, 12 workers, one seed | Before | After |
|---|--:|--:|
| Three stragglers after a loss in the pass; after the pass, s | 2,491; 539 | 78; 52 |
| The second, while a sorting straggler still postponed its own hedge | | 258 |
| Three workers lost in turn in the pass; after it, s | 31; 16 | 18; 17 |
| A one-way partition of a holder after a loss, in each direction, s | 6; 11 | **20; 20** |
| One of six workers behind a slow link, mean of 14 runs, s | 9.2 | **10.0** |
| `shards` with a holder ten times as slow, without and with the prediction, s | 19.1 | 14.5 |
| Shards of 133 that end without the replacement of a killed holder (10 workers) | 107 | 118 |

Real processes on loopback did not reproduce the collapse. There were 16 workers on five shared cores, with 2.5M rows and two query clients, and no query failed.

| Night, s, measured once | `c2bc9f69` | `e8bb84ee` |
|---|--:|--:|
| No fault | 20.1 | 16.7 |
| Six workers stopped for 3 s in turn | 18.4 | 18.0 |
| Workers killed every 3 s, of which two were replaced | 10.3 | 8.2 |
| One killed, and three stopped for 97% of the time | 45.9 | **68.0** |

In the last, the leader replaced the three one at a time within 31 s. Before, a slow holder or a late listing sufficed, which took 9 s.

## Wrong guesses

- **Three times the usual delay, remembered for a minute,** replaced busy holders in `BusyHolderTest` on five of six seeds. A longer memory and separate calls for replacements each left four
  of ten. The factor of eight left none.
- **Waiting for a first reply in every probe** added 2 s behind a slow link, and broke the limit of `SlowWorkerTest`.
- **A replacement stalled every builder for 29 s** on 66 machines with 10M rows each (measured at `82f9d415`), because most shards need a few rows of each holder, and all pulls switched at once.
  That night finished in 185 s with two replacements, the first a minute after its holder had become slow. Its first build had six false slow marks. The prediction, the pulls that stay and the second probe followed from it.
- **A longer connection timeout** was not built. It would delay the detection of every dead peer, and a retry covers the same pauses.

## What remains

On the same 66 machines, a night with a print every 12 s was cancelled after 390 s. Queries saturated one worker, and its hedged searches then saturated the others, *before* any replacement.
The one scan that followed got a tenth of each core. A loss still makes every worker read its chunks once, and [can start the same overload](K500-overload-after-a-loss.md).
