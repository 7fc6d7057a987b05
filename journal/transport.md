# Transport

## Problem

A worker of the 400-machine build sends and receives over 4 GB in messages of 0.4 to 2 MB, on one core that also builds
and answers queries. In the 1,000-machine build it moves little data but opens about 1,000 connections. Both run over
mutual TLS, whose cost had not been measured. So the two figures that matter are CPU seconds per GB and CPU per
connection, and both in a fresh JVM as well as a warm one.

## Measurement

`TransportBenchmark` in the server module's tests runs two JVMs on loopback, each pinned to one core, with G1 and a 2 GiB
heap. It opens 2,000 connections in four rounds, and then sends 8 GB in messages of 1 MB. The figures are process CPU
time, so they include the kernel, the JIT compiler and the collector.

```sh
run="java --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseG1GC -Xmx2g
  -cp server/target/test-classes:cli/target/lib/* org.gngtree.server.TransportBenchmark"
$run init /tmp/transport 7400
taskset -c 0 $run receiver /tmp/transport openssl 8 &
sleep 5; taskset -c 1 $run sender /tmp/transport openssl 8
```

The machine was a 32-core AMD EPYC with VAES, shared with other jobs at a load average of 100 to 220. Runs differ by up
to 2x, so only large differences count. Each cell gives three measured runs; the variants ran in turn, four at a time.

| Provider | CPU ms per connection and side: first 500 | last 500 | CPU s per GB, both sides: first GB | GB 1 to 4 | GB 5 to 8 |
|---|---|---|---|---|---|
| No TLS | 1.2, 2.0, 1.7 | 0.3, 0.5, 0.5 | 2.6, 5.2, 4.5 | 1.6, 2.6, 2.4 | 0.9, 1.0, 1.6 |
| JDK 25 | 13.5, 15.8, 20.0 | 4.6, 4.6, 4.6 | 6.3, 5.4, 6.1 | 3.8, 3.1, 3.2 | 2.4, 1.8, 1.9 |
| **BoringSSL** | 5.0, 6.9, 5.2 | 2.0, 2.2, 2.3 | 4.4, 5.6, 5.6 | 2.5, 2.9, 2.7 | 1.2, 1.3, 1.6 |
| BoringSSL, data on 1,000 connections instead of 8 | | | 6.3, 5.0, 5.1 | 2.5, 2.4, 2.6 | 1.0, 1.1, 1.5 |

**BoringSSL is the default.** Its connections cost a third of the JDK's when cold and half when warm, and its warm
transfer about two thirds. The JDK provider remains for platforms without the native library. The connection figures
are optimistic: every connection presents the same certificate, and the JDK caches a certificate's verified signature.

Each of the following changed one setting of the BoringSSL row, by a temporary edit:

| Variant | CPU s per GB, GB 5 to 8 | Result |
|---|---|---|
| 128 KiB write and read buffers, encrypted in one call (chosen) | 1.2, 1.3, 1.6 | |
| Netty's default of 16 KiB per encryption call | 2.0, 1.8, 2.0 | About 1.4x the CPU |
| 32 KiB buffers | 1.6, 1.8, 1.3 | Slightly worse or noise |
| 512 KiB buffers | 1.5, 1.6, 1.2 | No gain for four times the memory per connection |
| Netty's pooled allocator instead of the adaptive one | 1.3, 1.3, 1.2 | Within the noise when warm, and worse in the first GB (5.7, 6.3, 7.4) |

With a fixed, pre-touched heap of 512 MiB, sending on 1,000 connections instead of 8 raised the receiver's peak RSS from
654 to 774 MiB and left the sender's at 657 MiB (one run each).

The wrong guess was that encryption would dominate. Warm TLS adds only about 0.3 s per GB to plain TCP. The first GB costs
about four times a warm one, with or without TLS. Compilation and first-touch page faults of the heap are the likely
causes; they were not separated.

## Design

| Choice | Reason |
|---|---|
| Own frames instead of HTTP/1.1 | Many concurrent calls share one connection. HTTP/1.1 needs a connection, and so a handshake, per concurrent call, and its advantage of `FileRegion` does not apply under TLS. |
| One connection per peer and lane, used in both directions | It halves the handshakes when one side connects before the other. |
| One plain byte before TLS names the lane | The socket moves to the lane's own thread before the handshake, so 1,000 bulk connections never share a thread with queries. |
| One 128 KiB buffer in flight per connection | Queued messages stay in their callers' arrays, and direct memory does not grow with the queue. |
| Payloads are decoded into their final array | Accumulating whole frames in direct memory would take 2 GB for 1,000 peers. |
| A budget of 1/16 of the heap per lane for partial frames | Without it the same 2 GB would be on the heap. A connection that does not fit is not read. |
| Heartbeats from the busy side instead of ping and pong | A ping would queue behind a large request, and a pong behind suspended reads. The side that receives or works knows that its peer waits, and needs no prompt. |
| The timeout counts ten ticks of the event loop instead of elapsed time | After a pause of the local process, elapsed time would declare every peer dead before their bytes are read. |

Background threads run at nice 19. Linux threads inherit that value, and an unprivileged process cannot lower it again.
Waking a virtual thread can start a carrier thread, so background work hands its completion to a thread of normal
priority, and the network threads start eagerly. For the same reason the bulk threads keep normal priority.

## Packets and wake-ups of a small call

On 66 one-core machines under the standard load, the interactive network thread took 2.7% of a worker's core and the tunnel another 3.5%. A bulk byte cost 2.3 ns in its thread, 6.5 in the
tunnel and 4 in the host. Encryption was a seventh of the bulk thread, and its context switches as much. The JVM's share of a byte is thus small, and the count of packets and wake-ups sets the cost of a call.

Measured with 24 transports in one process, which call each other at random, about once in two seconds per connection. A reply takes 15 ms in the mean. Three runs each gave the same figures within 0.01.

| Change | Counted per call, both sides | Before | After |
|---|---|--:|--:|
| All connections tick at the same times. Before, each call on an idle connection woke each side again half a second later | Wake-ups of network threads | 5.56 | 4.35 |
| An idle connection returns to delayed acknowledgements (`TCP_QUICKACK` off), so a request's acknowledgement rides on its reply. Linux had left that mode after each call in the other direction | TCP segments | 3.55 | 3.13 |

The third segment acknowledges the reply, and no option removes it. Together these should save 0.7% of the core (extrapolated). Bulk connections keep immediate acknowledgements, since their window is one packet at first.

## Not tried

- Netty's epoll and io_uring transports, and kernel TLS.
- Verifying certificates in BoringSSL. Netty calls back into the JDK for that.
- Splitting large frames. An answer of 16 MB delays the other interactive calls to the same peer.
- A class data archive and a pre-touched heap, against the cost of a cold JVM.
