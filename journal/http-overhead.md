# The cost of HTTP in a young JVM

## Problem

On one-core workers at 50 queries/s, the HTTP threads took about 8 ms of CPU per query. Metrics and an audit log had to
be added to that path. A node of a large cluster receives a few queries per second or fewer, so the path stays
interpreted for minutes, and its cost is the number of bytecodes and classes rather than that of compiled code.

## Method

A throwaway harness started `ApiServer` over a fake `ClusterApi` that answers with 10 hits, pinned to one core, with G1.
One client sent 601 kNN queries of dimension 64 over one connection, 10 ms apart. CPU time is from
`/proc/PID/task/*/schedstat`. Variants ran alternately, three times each. All figures are measured, as ranges over the
three runs, on a 32-core machine that was shared and overloaded (load average above 200), which inflates them all.

## Results

Milliseconds of CPU. The last column includes the JIT compiler and the audit writer.

| Variant | Start of the server | First query | Queries 2-101, HTTP threads | Queries 102-601, HTTP threads | Queries 102-601, process |
|---|---|---|---|---|---|
| Javalin, plain, no monitoring | 773-837 | 218-254 | 4.9-5.2 | 3.4-3.6 | 6.0-6.6 |
| Jetty core, plain, monitoring | 460-524 | 173-244 | 3.5-3.8 | 2.4-2.5 | 4.0-4.2 |
| Javalin, TLS, no monitoring | 820-983 | 311-390 | 5.2-6.6 | 3.7-4.0 | 6.2-7.0 |
| Jetty core, TLS, monitoring | 494-676 | 245-288 | 4.2-4.9 | 2.7-2.8 | 5.2-5.5 |
| Second series: Jetty core, TLS, monitoring | 464-618 | 283-321 | 4.3-4.9 | 2.7-2.8 | 5.3-5.6 |
| The same after 250 JSON round trips at start-up | 647-879 | 207-222 | 4.0-4.3 | 2.4-2.8 | 4.6-5.2 |
| The same with `-XX:CompileThresholdScaling=0.1` instead | 457-584 | 213-294 | 2.9-3.4 | 1.3-1.5 | 8.1-10.0 |

The audit writer took 0.06 to 0.07 ms per query in queries 102-601, and about 0.3 ms before.

## Decisions

- **Jetty's core handler instead of Javalin.** Javalin provided only routing here, on top of the servlet layer and the
  Kotlin library. Without them a query costs about 30% less on the HTTP threads, monitoring included. The removal and
  the monitoring were not measured separately.
- **No Micrometer on the path.** A request increments plain atomic counters, and a scrape copies them into a new
  registry. The same counters serve the dashboard's cluster-wide histogram.
- **Queries are audited asynchronously**, because a write to the page cache can block while a build fills it.
- **No JSON warm-up.** The guess was that Jackson and the number conversions dominate. The warm-up cost 160 to 200 ms
  to save about 80 ms on the first query and little afterwards.
- **No lower compile thresholds.** They halve the time of the HTTP threads, but the compiler takes more from the same
  core than that saves.

Not tried: an ahead-of-time cache, which should remove most of the first query's class loading, and Netty's HTTP codec,
which would share warm network and TLS code with the transport.
