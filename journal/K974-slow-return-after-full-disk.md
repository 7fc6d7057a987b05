# K974: a leader took 42 s to become ready after 5 s of a full disk

**Not reproduced.** An independent model tester saw it once, and wrote no script.

The leader's disk was full for 5 s while a client opened imports. The times run from the end of the fault until that node was ready, voted and answered a write. All are measured, on a machine that was shared with other tests.

| Fault | Coordinators | The process | Seconds |
|---|--:|---|---|
| A file fills its tmpfs | 1 and 3, twice each | Continued | 0.2 to 0.3 |
| Every write gets `ENOSPC` | 1 | Exited, and was restarted at once | 9.8 |
| The same | 3 | The same | 12.1, 7.7, 5.7 |

Nothing was changed, and there is no expected failure. Closing a failed Raft member may wait for 30 s, which would explain 42 s, but no run showed that wait.
