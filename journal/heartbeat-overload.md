# Heartbeats under overload

At `835d8b6`, 400 one-core workers under a saturating query load were declared down 114 times in six minutes. During the
conversion from 0.1.0 that happened 126 times, the leader changed, and 414 conversions failed for want of a majority. Both loads
were reproduced on a shared 32-core machine. Nothing below was measured on 400 machines.

## The worker

Three workers held 9M `manifold` rows. Closed-loop clients sent kNN queries, and 10% boxes that bound six axes. A probe in
the heartbeat loop of `835d8b6` timed its three waits.

| Measured, one run each; the longest wait | Timer fires late | Virtual thread wakes | Call to the leader | Declared down |
|---|---|---|---|---|
| A core per worker, 300 clients | 0.1 s | 0.1 s | 2.2 s | 0 |
| Each worker stopped for 30 of every 40 ms, 600 clients | 5.7 s | 10.6 s | 68 s | 4 in 80 s |
| All three on one core, 600 clients | 1.8 s | 2.1 s | 11 s | 6 in 70 s |

A heartbeat passes the timer thread, the only carrier of the virtual threads and the interactive network thread. Each has a queue
of other work, and shares the core equally with eight search threads and up to 170 HTTP threads.

| Option | Result |
|---|---|
| A longer timeout | Rejected: the waits have no bound, and real failures would be detected later. |
| Count any message as a heartbeat | Rejected: most workers send the leader nothing else, and a worker with a hung disk must count as down. |
| Send every heartbeat over its own connection | Rejected: it still needs the timer and a virtual thread, and its reply can be a catalog snapshot. |
| **The leader polls a late node over a third traffic class, whose network thread replies with the last report** | Chosen. It needs no other thread of the worker, and sends nothing while heartbeats are on time. |

| Measured, alternating: all on one core, 70 s | Declared down | Longest safepoint |
|---|---|---|
| `835d8b6` | 6, 4, 3 | 4.5, 39, 2.5 s |
| With polls, and the same processor scheduler | 1, 0, 1 | 3.5, 2.5, 16 s |

The first run with polls waited until a heartbeat was 1 s late, which left too little of the timeout for a collection of 3 s. The
others waited 0.5 s. The connection is opened in advance, because accepting one needs a virtual thread and a TLS handshake.

Polls cannot hide a stall of the whole process. The two longest safepoints took 38 s and 14 s only to reach, with four threads
runnable. The likely cause, which was not isolated, is a thread at nice 19 that other processes keep off the core. A profile of
`835d8b6` also showed search threads in the Vector API's fallback code, while the optimizing compiler at nice 8 hardly ran.

## The leader

`ControlPlaneBenchmark` now has a conversion phase: 400 emulated workers, 16,000 chunks, and 9,000 shards that take 4 to 5 s each.
Four busy loops shared the leader's core.

| Measured, three runs each | Time | Leader CPU | Catalog updates | Slowest heartbeat or sync |
|---|---|---|---|---|
| `835d8b6`: one command per shard | 66, 71, 69 s | 28, 31, 29 s | 574 MB | 1.4, 3.0, 1.5 s |
| One command per 2 s | 60, 59, 62 s | 9.6, 8.8, 9.3 s | 80 MB | 0.4, 0.5, 0.2 s |

In one run of each, Ratis' threads fell from 9.9 s to 0.6 s, which is the batch's own gain, and the compiler from 9.3 s to 4.1 s.
The rest is shared with two other changes: a conversion asks for the revision that placed its shard instead of the latest one, which
saves a sync, and the input is no longer checksummed first. A failed commit is repeated without repeating its conversions.

The leader change and the failed commits were not reproduced in these runs. The old conversion took half of a fast core, so a core
that is two or three times slower would be saturated (inferred). A leader of `835d8b6` that was stopped for 40 of every 50 ms did lose
its leadership, but already while the workers registered.

Registering the 400 workers took 5.3, 5.7 and 7.5 s on an unshared core, against 4.9, 5.0 and 5.0 s before. That is not explained.
The emulated workers share one address, so the benchmark does not include the leader's 400 additional handshakes.

## The resulting rules

The leader declares a node down when its heartbeat is 4 s late. Requests do not wait for that: a node avoids a peer as
soon as a call to it fails. If over a quarter of the heartbeats are late at once, the leader assumes that it is the
cause, for example just after an election, and waits another 25 ms per node.

| Nodes | Worker heartbeat interval | Timeout | Timeout if many are late |
|---|---|---|---|
| 40 | 1 s | 5 s | 6 s |
| 400 | 1.2 s | 5.2 s | 15 s |
| 1,000 | 3 s | 7 s | 32 s |

Once a heartbeat is 0.5 s late, the leader polls for it over a connection and a thread that carry no other traffic. An overloaded
node thus stays up, unless its whole process stalls or it delivers no heartbeat of its own for two minutes. A new leader opens
20 of these connections per second.

Nodes can start in any order, but a large cluster is ready sooner if the coordinators start first. With 1,000 workers starting at once, a one-core leader needs about half a
minute to admit them.
