# K615: `adopt` missed a worker that was warming up, and vouches for an old copy

**Found by** an independent model tester (operator), who followed the manual for [cluster identities](cluster-identity.md).

## A worker that warms up: fixed

**Symptom.** `adopt` reported a running worker as missed, and had to be repeated. It retries a node for a minute.

**Cause.** A worker compiled its search code before it listened, without a time limit. That took up to 39 s on an overloaded machine, and 216 s without the optimizing compiler.

**Fix.** The worker waits 30 s for the compilation, which then continues in the background. With the 20 s that it may wait for its indexes, it listens within the minute.

| Rejected | Reason |
|---|---|
| Retry for longer | No time suffices for unbounded work, and each dead node would delay the command by as much |
| Listen at once | Clients fail over on a refused connection, and searches would [starve the compiler](K258-rolling-restart.md) |

**Cost.** A worker that needs over 30 s serves its first searches with unoptimized code.

**Test.** `WorkerWarmUpTest`, with a compilation that does not end.

## An old copy of the sole voter: no fix is possible

Take two histories. In the first, the recovered coordinator restarts before `node add`, and the others stay down. In the second, its disk is copied at that moment, the others join and commit, all three stop, and the copy starts.
The coordinator has the same disk and gets the same replies from the other coordinators in both. The first must lead after `adopt`, or no recovery could finish, so the second does too.

Only a worker that has applied a later commit differs, and one such worker stops the copy. Writes wait for half of the workers. What remains is therefore [K1](K1-old-coordinator-copies.md), with its test in `LostHistoryTest`.
