# K257: clients that time out and retry sustained an overload

**Found in** an availability test of release 0.4.0: six one-core workers with 3M rows at half of their capacity, and at twice the capacity for 5 s.
Clients close the connection after 2 s, and make three attempts.

**Symptom.** The cluster stayed overloaded for up to 89 s after the spike.

**Cause.** A closed connection cancelled nothing, and [K19's queue](K19-worker-loss-under-load.md) served the oldest request first, so every search was for a client that had left.
Three attempts per query are 1.5 times the capacity, which sustains that state.

| Cumulative change | Normal latency after the spike | Queries of the spike that failed |
|---|---|---|
| 1. A disconnect cancels the wait, and the searches on workers and relays | Simulated: queries still fail after 5 s | |
| 2. For 2 s after a disconnect, the queue serves the newest request first | 7 to 8 s; no error after 1 s | 39%, 42% |
| 3. After 4 to 16 disconnects, the minimum limit, the rest of that backlog is refused instead of queued | **2 s** | 64%, 51% |

Rows 2 and 3 are measured, on two spikes each. The machine was shared, and the capacity was 276 and 141 queries a second. A run of row 1 never recovered, but other tests used its cores, so it proves nothing.

**At `275735ba`,** three spikes on eight cores of a shared machine, with a capacity of 336 queries a second, measured these times. A second counts as normal if none of its queries fails and their median
is at most twice that before the spike. The target is 5 s. Every answer equalled a scan.

| Spike | Normal after | Last failed query started within | Queries of the spike that failed |
|---|---|---|---|
| 1 | 3 s | 2 s | 39% |
| 2 | 2 s | 1 s | 43% |
| 3 | 2 s | 1 s | 69% |

**Cancellation alone did not suffice.** The head of the queue has waited almost 2 s, and an admitted request takes about 1 s, so it is cancelled in the middle of its search.
With change 2 the capacity is used, but each of the older queries occupies three timeouts before it gives up. Change 3 ends them sooner, at the cost of more refusals during the overload.

**Not built.** Always serving the newest first would make clients without a timeout fail in K19's backlog. Jetty does not read a connection during a request, so it is polled every 100 ms; a faster query
makes no system call for that.

**Cost.** A client that shuts down only its sending direction counts as gone.

**Tests.** All cases of `DisconnectedClientTest` fail without change 1, and its overload fails with only that change. `QueryAdmissionQueueTest` covers 2 and 3.
