# K1051: concurrent scans with large filters refused their own row selections

**Found by** an independent model tester (core), as a cost of the fix of [K743](K743-filtered-candidate-lists.md). It was first attributed to [K960](K960-total-of-reservations.md), but the total plays no part.

**Symptom.** Of 60 concurrent scans with a filter of 0.9 MB on three workers with 1 GiB, about 10 were answered. Clients that retried kept the cluster in that state.

**Cause.** A worker holds a scan's message in `background_messages`, and then calls a replica, mostly itself, to filter each chunk. That call needed the same pool, against the order of the pools, and the admitted scans had filled it.

**Fix.** Row selections have their own later pool, `row_selections`. A scan keeps its filter encoded, since only the selection needs it decoded, which halves its message's reservation.
The receiving node repeats the refused calls of a scan, as that of a deletion does.

**Measured** in turn on four shared cores:

| | 0.5.0 | Before | After |
|---|---|---|---|
| Answered of 60, three rounds | 41, 50, 47 | 10, 10, 13 | 44, 41, 45 |
| The same in an earlier run | 49, 47, 50 | 12, 9, 8 | 37, 38, 36 |
| With retries, two rounds | All, in 7.8 and 8.4 s | 13 and 14, in 60 s | All, in 6.9 and 7.0 s |
| Six scans with a filter of 8 MB | 413 | 2 | 6 |

The remaining refusals are those of 0.5.0: a receiving node admits about twelve such bodies at a time to `batch_requests`, and the others wait for 1 s.

**Test.** `RequestReservationTest.concurrentScansDoNotRefuseTheirOwnRowSelections`, which fails without the fix.
