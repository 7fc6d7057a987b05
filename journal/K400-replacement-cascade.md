# K400: one replacement of row files causes others

**Status.** Open for failed connections. Late calls are [limited](#limiting-the-replacements), which has not run on a cluster. It came with [row file sources](row-file-sources.md), and no answer was wrong.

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

**Test.** `ReplacementLimitTest.temporaryConnectionTimeoutsReplaceAtMostTwoLiveHolders` blocks the packets between 12 workers for 7 s, and seven lose their row files.

## Limiting the replacements

**This has run only in the simulation,** where a scan does not slow down other calls, so the tests inject the delays. It implements a bound instead of the proposal above.

| Evidence against a holder | Its row files are replaced |
|---|---|
| Heartbeat timeout, failed call, missing or damaged file | Always, as before |
| An overdue call | At once in generation 0. Later the scan can be the cause, so only after the backoff |
| The leader's slow mark | At once while fewer than two live workers have been replaced, and then after the backoff |
| No reply within 4 s, or a mark, when the leader lists the row files after a loss | No longer. The leader replaced all such holders in one step |

The backoff is the call's delay: 4 minutes in generation 1, doubled in each further one. A replacement of a late holder names the generation in which it was decided, and has no effect in
another. Otherwise all pulls that become overdue together would each replace one.

| Workers whose row files are replaced, simulated | Before | After |
|---|--:|--:|
| Every remote pull is 15 s late, 12 workers (`ReplacementLimitTest`) | 11 | at most 1 |
| One of 12 is killed, and the listings time out (`ReplacementLimitTest`) | 12 | 1 |
| One of six busy workers is killed (`BusyHolderTest`) | 5 | 1 |

| Option | Verdict |
|---|---|
| A backoff of one minute, doubled per replaced live worker | Tried first. `BusyHolderTest` still lost one live holder |
| No replacement for an overdue call at all | Not built: a slow processor passes the probe, and would set the pace |
| Comparing each holder's rate with its peers' | Not built: a caller sees few holders at a time, so the leader would need new reports |

**What remains.** A connection that is silent for 5 s fails its calls, which replaces row files without a limit. Load caused that at second 160. One healthy worker per build can still be
replaced, or two with slow marks, and the searches of a marked worker still move (loop 3). The limit has a price: a third slow worker, or an unmarked straggler after any loss, now holds up the build for minutes.
