# A print through every interface

## Problem

`gngtree query --file` sent one request per probe, the Python client sent one batch at a time, and `local query` never batched. All clients
stayed on their first endpoint.

## Measurements

2,473,919 fingerprint descriptors with labels, on three workers and one coordinator that share eight cores with the client. Other jobs loaded those
cores throughout, so wall times vary by 30% or more; the nodes' CPU time is steadier. The last column includes the new scan of index format 2.

| Seconds, and the nodes' CPU seconds | 0.4.0 | Now |
|---|---|---|
| A print of 2,900 probes at k=10, Python, alternating | 3.10, 2.74, 2.58; CPU 8.9 | 0.82, 0.98, 0.97; CPU 4.8 |
| Prepared HTTP bodies, six at a time | 1.29; CPU 9.2 | 0.79; CPU 4.1 |
| Java; Python; a candidates request (medians of five) | | 0.77; 0.92; 0.96 |
| `query --file`, less the 1.8 s that one probe takes | 15.9; CPU 43 | 1.36; CPU 4.3 |
| k=100, Python | 5.0 | 1.7 |
| k=1,000, Python | 21.5; CPU 54 | 8.7; CPU 30 |
| A latent of 40 probes: HTTP, Python, Java, the command less one probe | 0.056, 0.056 | 0.057, 0.055, 0.073, 0.16 |

The target was 1.3 times the fastest interface. HTTP, Java and Python meet it for a print, and Java is at the limit for a latent. The command misses it, at 1.2 to 1.8 times for a print: its new JVM
spends 1.8 s of CPU on running and compiling the JSON code, on the workers' cores. The first compiler tier alone gave no clear gain.

In a worker's profile, the receiving side takes 3% of a print at k=10. At k=1,000, serving the request with its labels and JSON takes 5%. The floor of both is
therefore the worker's scan, and no binary answer format was built.

## Each change by itself

| Change | Result |
|---|---|
| Concurrent batches in Python | With 0.4.0's nodes, 2.0 s in sequence against 1.3 s for four prepared requests at a time |
| Batches in `local query` | One thread: 23.6 and 17.5 s singly, 5.8 and 8.4 s batched, with equal answers. The machine was too loaded to measure eight threads. |
| Concurrent batches divide a worker's threads | CPU 6.7 and 7.4 s before, 4.3 and 4.8 s after. Each batch had been cut into nine scans, and half of the time went into decoding the same codes for each. |
| Batches of 64 queries skip the cheap class | Single queries beside prints: the median stayed near 43 ms, against 15 ms idle, and p95 fell from 139 ms to 104 and 133. The p95 of a worker's seed step fell from 20 to 13 ms. This is close to the noise. |
| Ordering a batch's probes by their seed shard | **No gain;** removed. Ordering them by a k-d tree of the probes saved 13% of the CPU before the threads were divided, and was not built. |
| Starting all of Python's batches at once, and repeating those of another version | Removed. A short first batch selects the version with less code. |

With `benchmarks/run prints` on 4 million `manifold` rows, one print took 0.62 to 0.74 s, and 20 at once 7.4 to 9.7 s. Four prints 3 s apart, beside a rebuild of 4.3 s, took
0.7 to 3.0 s.

## The command line again

A dataset of 5,000 rows isolates the client. Beyond the time of one probe, a print took the command 1.06 s and 1.5 s of CPU, and with only the first compiler tier 0.70 and 0.90 s, in medians of three
alternating runs. Python took 0.53 s, so the ratio is 1.3 where the search is nearly free; a run at a load of 230 gave 2.4. An answer of a million hits took 7.1 s instead of 6.5.

A latent takes 0.12 to 0.14 s more than one probe, against 0.013 s in Python. That is a difference of two start-ups of 1.4 to 2.1 s, and loads no more classes. No method has over 1% of
a print's profile; a quarter is the compiler, and a fifth the interpreter. The target therefore stays missed for a latent.

`local query` answers one query at a time again unless `--batch-size` is given, because its `elapsed_seconds` is a latency.

## The final code

Median elapsed seconds on 1.2M `skewed` rows and two one-core workers, at a machine load of 250. The interfaces ran one after another. HTTP sends prepared bodies and does not parse the answers.

| | HTTP | Java | Python | The command, less one probe |
|---|--:|--:|--:|--:|
| A print | 0.46 | 0.39 | 0.52 | 0.68 |
| A latent | 0.017 | 0.021 | 0.024 | Not measurable: 0.89 to 1.10, against 0.93 to 1.29 for one probe |
| An earlier run: a print; a latent | 0.55; 0.021 | 0.55; 0.031 | 0.93; 0.030 | |

Python is thus at 1.3 to 1.7 times the fastest, and the command at 1.7 for a print. Their bottleneck is the client's own conversion of 186,000 coordinates to JSON, in the command with a cold JVM; only a binary batch would remove it.

## Spreading queries

Queries go to the endpoints in turn. Staying on one node had also kept a client's versions in order, because nodes learn of a commit at different times. The clients now
repeat a query with `min_version` if its answer has an older version at the same revision. Sending `min_version` always would break a client after a restore.
A failed endpoint is skipped for a minute, because a silent one costs each query that tries it 2 s. A client without retries stays on one endpoint.
