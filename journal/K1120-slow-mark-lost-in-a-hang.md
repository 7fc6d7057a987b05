# K1120: a worker with a slow disk got its searches back after that disk had hung

**Found by** `SlowWorkerTest.overdueSearchesRevealASlowDiskWithoutABuild` on seed 2.

**Symptom.** A worker counted as slow, and shed all its searches. A minute later it got 55 searches, although its disk was as slow as before. The answers were right.

**Cause.** One operation of that disk took over 30 s, so the worker refused transfers and stopped its heartbeats for 8 s. The leader lost the mark in two ways:

- A probe took the refused transfer for a fast one, and thus for a recovery.
- The leader forgets the marks of a down worker, and probes only after an overdue call. Queries therefore had to be late again first.

**Fix.** A transfer to an unreachable worker keeps the previous result. A slow worker that was shedding when it went down is probed once after its start, and sheds again if it fails that probe.

| Option | Why not |
|---|---|
| Keep the marks of a down worker | A pause or a power loss can cause a mark before the timeout. Each such worker would shed for about a minute after its return (calculated) |
| Keep the mark after any failed transfer | A worker with a full disk would never recover |

**Cost.** One probe when such a worker returns. A worker without a mark is treated as before.

**Limit.** Searches reach the worker for about 2 s between its return and the result (simulated). A new leader knows no marks.

**Tests.** The unchanged test passes on seeds 1 to 24. `slowWorkerStaysAvoidedAfterItsDiskHasHung` scripts the hang, and fails without either half of the fix.
