# K861: a slow link passed its probe by chance

**Found by** `SlowWorkerTest`, which failed on 7 of 100 [seeds](seed-dependent-tests.md). Only time was lost.

**Symptom.** With a delay of up to 2 s on each message of one worker, a rebuild took up to 13.1 s, against a limit of 10.7 s.

**Cause.** The [probe](K256-slow-worker.md) timed one round trip, and one in eight takes under its limit of 1 s. Each pass delayed the mark by 2 s. The leader's own builds learnt of
the mark only with its next heartbeat, and meanwhile gave the worker new tasks. The dispatcher of the pass then waited for a tick to find that none could run a task.

**Fix.** The probe's request for the usage, which it sent anyway, must also be answered in time. The leader fetches a new mark at once, and the dispatcher checks its tasks when it starts.

| Simulated | Slowest rebuild, s | Over the limit |
|---|--:|--:|
| Before | 13.1 | 7 of 100 |
| Ending the wait for the second usage reply if the first has failed (removed: it is late, and does not fail) | 13.1 | 7 of 100 |
| Both round trips count | 11.8 | 2 of 80 |
| And a call for row files reports a slow holder at once (removed: a wait of zero replaces nothing, and the next report follows a second later) | 12.0 | 7 of 80 |
| Both round trips, the leader's mark and the dispatcher's check (chosen) | 11.2 | 1 of 100 |

**Cost.** An idle worker that answers a control call a second after a transfer now counts as slow until its next probe. A working or saturated one is treated as before.

**What remains** is the slow worker's own latency. A build is reported as committed only once that worker has switched, which took up to 5.6 s. If the client submits through it, that adds up to 2 s.
Seed 61 has both.

**Test.** `SlowWorkerTest.rebuildTakesAtMostTenSecondsLongerThanWithoutTheWorker`, unchanged. Seeds 3 and 6 failed without the fix.
