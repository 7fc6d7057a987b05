# Generators, client failover and command start-up

All figures are measured on a shared 32-core machine that other jobs loaded heavily, so only their ratios mean much.

## Rotating the synthetic clusters

`skewed` needs 1,001 random rotations, and every worker generates millions of rows. Dense matrices would take 16 MB at
64 dimensions and 16 GB at 2,048 (calculated; not built). Two rounds of Hadamard transform, permutation and sign flips
take O(d log d) time and 8 KB per dimension. Normal values come from a 65,536-entry table, which fixes their bits on
every JVM but cuts the tails near four deviations.

One pinned core, 64 dimensions, three runs of 1M rows in one JVM:

| Distribution | Million rows/s | Creation |
|---|---|---|
| `skewed` | 1.02, 1.37, 1.30 | 49 ms, class loading included |
| `balanced` | 1.29, 1.38, 2.09 | 10 ms |
| `manifold` | 1.70, 1.85, 1.76 | 1 ms |
| `duplicates` | 5.68, 6.40, 6.27 | 14 ms |
| `uniform` | 5.15, 5.50, 5.59 | 8 ms |

## Detecting a paused node

The kernel of a paused node still accepts connections, so only silence reveals it. No single timeout works: a query
should move on within seconds, while `verify` may take minutes. The client therefore probes `GET /v1/node` while it
waits, and abandons the node when a probe goes unanswered. The limit doubles with each round over the endpoints, because
a fixed one would abandon every attempt when all nodes are merely slow. Hedging the request itself was not built: it
would duplicate 32 MiB uploads and full verifications.

## Start-up time

`dataset status`, three alternating runs at a load average above 100, in user CPU seconds:

| JVM options | CPU seconds |
|---|---|
| default | 2.53, 2.70, 2.09 |
| C1 only (`-XX:TieredStopAtLevel=1`) | 1.42, 1.49, 1.72 |
| AOT cache | 1.88, 1.98, 2.04 |
| both | 1.04, 1.22, 0.87 |

Short commands use C1 only. The AOT cache lost: it is 37 MB, takes 7.5 CPU seconds to create after every rebuild, and
its training run needs a server.

The demo starts six JVMs, and their start-up and JIT compilation dominate it. Pinned to two cores, one run each:

| Node options | Wall seconds | CPU seconds |
|---|---|---|
| default (two runs) | 46.9, 50.4 | 91, 91 |
| scalar kernels | 39.7 | 75 |
| scalar kernels and C1 only | 28.5 | 52 |

The demo uses the last row, which leaves a margin below one minute. `cluster start` keeps the production options.

### Enrolments

An import of 100 rows and a candidates request took 6.8 s on three cores at a load of 200, of which the cluster needed 0.2 s. The two JVMs take 5 CPU seconds, even at a lower load. The import loads about
4,000 classes, one library after another: picocli for 0.22 s, the HTTP client's TLS context for 0.16 s, and Jackson for 0.26 s. The optimizing compiler, which only large files repay, doubled its CPU time.

Seconds on eight cores at a load of 50 to 65, three runs each and six for the first and the last row:

| Option | Import (user CPU) | Deletion |
|---|---|---|
| Before | 1.15-1.32 (2.8-3.2) | 0.82-1.09 |
| C1 only, which would slow large files | 0.91-1.23 (1.3-1.7) | unaffected |
| Thresholds of the optimizing compiler 10 to 33 times higher | 1.27-1.40 (1.8-1.9) | unaffected |
| A class archive from the commands' class lists | 0.76-0.89 (2.0-2.2) | 0.60 |
| **The higher thresholds, and `ClientPreloader`** | 0.82-1.12 (1.7-2.2) | 0.57-0.64 |

The thresholds save CPU time, and the preloader elapsed time. An import of about 2.7 million Parquet rows took 11.9-13.1 CPU seconds before and 11.6-11.8 after.

The archive would probably bring an import safely below a second. It was not adopted, because it is specific to the JDK's build. The launcher would have to record class lists, dump 38 MB in the
background, and validate a cache in the user's home. `-XX:+AutoCreateSharedArchive` does that by itself, but rejects picocli's old class files, and gained about 0.1 s after one short training command.

## Stopping a loopback cluster

A pid file alone can name a reused pid, and Java reports a zombie as alive. A pid therefore counts only while the
process's arguments name the node's data directory. Nodes are crash-only, so `cluster stop` sends SIGKILL, which also
ends a paused node.
