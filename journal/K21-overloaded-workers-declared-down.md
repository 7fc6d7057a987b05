# K21: under overload, running workers are still declared down

**Found in** the project's own records ([heartbeat-overload](heartbeat-overload.md)). **Open** for a node without its own scheduling group.

**Symptom.** With three workers on one core and 600 clients, 1, 0 and 1 workers were declared down in three runs of 70 s. Without polls it had been 6, 4 and 3.

**Cause.** Polls cover a heartbeat that waits in a queue, but no Java thread can answer during a safepoint. The safepoint log of that experiment shows three parts:

1. **Late threads.** Nearly all threads that took over 1 s to reach a safepoint were searches at nice 13, which confirms the earlier guess.
2. **The pause itself** took longer in total. Its one collector thread competes with every runnable thread of the other processes, above all their HTTP threads. No priority inside the worker changes that.
3. **Full collections.** Most of the longest pauses were `CollectForMetadataAllocation`. With `-XX:-ClassUnloadingWithConcurrentMark`, the JVM collects the whole heap whenever the class metadata
   outgrows its threshold, which first happens about when a worker starts to listen.

**Changes.** `-XX:MetaspaceSize=512m` removes the full collections. [K18's fix](K18-build-starvation.md) leaves the HTTP threads fewer refusals. The systemd units set `CPUWeight`, so that a node is
scheduled as one group: in a pause, the collector or the late thread then has the node's whole share. `cluster start` already gives each node a session, which is such a group where the kernel has autogroups.

Three workers with 3M rows on one core, and 600 clients. The group was a session; the unit itself was not run.

| Measured | Declared down, three runs of 60 s | Longest safepoint, s | With 48 busy loops on the core, one run of 45 s: declared down | Longest safepoint, s |
|---|---|---|---|---|
| `79d2040` | 0, 0, 0 | 2.0, 2.1, 1.3 | 3 | 9.5 |
| K18's fix | 0, 0, 0 | 1.6, 2.0, 2.4 | 1 | 7.5 |
| K18's fix, and a group per worker | 0, 0, 0 | 0.3, 0.4, 0.3 | 0 | 0.3 |
| K18's fix, and no full collections | | | 0, and 4 in a second run | 3.7, 3.6 |

**What remains.** A node that is started directly shares its parent's group, and its ordinary pauses still grow with the other processes' runnable threads. The launcher cannot start a session for it: the node would then
miss Ctrl-C and the signals to its process group. The leader cannot tell such a stall from a paused process, which it must detect.

**Cost.** Under systemd, a node on a contended core gets the share of one service, however many threads it runs.

**Tests.** `NodeStallIT.loadingClassesCausesNoFullCollection` fails without the option, and `ReleaseArchiveIT.unitHasItsOwnSchedulingGroup` checks the units. `NodeStallIT.workerHasItsOwnSchedulingGroup` is expected to fail.
`LateHeartbeatTest` covers the polls.
