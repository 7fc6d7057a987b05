# Calibrating and checking the standard load

## Problem

The benchmark ran on `skewed` with cubes only and compared nine answers, so it missed that boxes on a few axes slow a rebuild
from 64 s to 98 s. Adding them to the existing calibration, of one kNN query and up to eight trials per box, would have
multiplied the cost of the dearest query, on up to 400 machines.

## Sizing a box

| Option | Result |
|---|---|
| One width, and `limit` 1,000 | The limit prunes by id, so the query is not the one to be measured. Rejected |
| A local sample alone | 500 hits among 2B rows are 0.016 rows of a 65,536-row sample. The table below shows the error of the extrapolation |
| Rare-event sampling in the generator's latent space | No query at all, but no bound on the hits either, and the generator would have to expose its draws. Not built |
| **The sample predicts a trial box; its hits are generated again from their ids** | Chosen. Any complete trial with enough hits gives the exact width |

Measured at 5M rows: 1,238 range queries took 1,238 queries on `manifold` and 1,264 on `skewed`. The mean hit counts by type were
483 to 540, and the maximum was 994.

The first trial aims at four times the target. Its hits over the target, extrapolated from counts in 50M rows, 40 boxes per cell:

| 10th, 50th, 90th percentile; one trial suffices | 200M rows | 2B rows |
|---|---|---|
| `manifold`, cube | 2.2, 4.1, 8.8; 40 | 0.8, 4.2, 17; 40 |
| `manifold`, partial box | 0.9, 4.1, 8.7; 40 | 0.3, 3.4, 12; 36 |
| `skewed`, cube | 0, 0.8, 18; 27 | 0, 0, 50; 10 |
| `skewed`, partial box | 0.1, 3.3, 14; 35 | 0, 2.1, 8.2; 25 |

The 5M-row runs hid a fault. A small cluster of `skewed` has fewer than the 64 fitted sample rows, so the power law spans
several clusters and is far too flat. After an empty first trial at 2B rows, the second had a median of 4 million hits, and at
worst all rows. Growth now stops at the next sample row, which gives a median of 19,000 and at worst 138,000 (extrapolated
from 2M rows).

## Checking 200 answers

The product's scan shares its read among a batch, but not its arithmetic. Batches of ten per version would have read the input
more than 20 times. All versions of a run hold the same rows, so one batch on the latest version serves both, and works at retention 1 too.
With 5M rows on one core of a heavily loaded machine it took 50 s on release 0.1.0 and 56 s on `835d8b6`, below the two minutes after
which a scan is hedged.

A faster scan kernel was rejected, because the reference should share nothing with the search. Sizes and scan answers are
instead kept in a file, keyed by the generator's parameters and the query. That also gives two releases identical queries.

## Workers declared down

No release counts these in its API, so the benchmark polls the status once a second. The count is a lower bound.

## Further measurements and the report

### Sweeps

```sh
target='--dataset prints --data-seed 1 --discover-workers'
benchmarks/run sweep $target --k-values 10,100,1000 --rates 25,50,100,200,400,800 >sweep.json
benchmarks/run sweep $target --compare-plan '{"fan_out": "direct"}' --compare-plan '{"fan_out": "relay"}'
```

Each value gets one window of `--seconds`: `k_10`, `plan_0`, `rate_25` and so on. Repeat the plans to alternate them. The
rates stop after a window that ends with more than one second of arrivals and a burst unanswered. Rates above `--rate`
reuse the calibrated range queries.

### Large queries

`benchmarks/run large $target` measures the windows `idle`, `unpaged`, `paged` and `idle_again`. In the middle two, one
more client sends a radius query that matches `--match-share` of the rows, back to back. It has no limit in `unpaged`, so
it is refused above 1,000,000 hits, and a limit of `--page-size` in `paged`. `large_queries` reports that client's outcomes
and times. Its answers are not compared with a scan.

### One worker

```sh
benchmarks/measure-worker 20000000          # a worker that has the whole machine
benchmarks/measure-worker 50000000 --cores 0 --java-options='-Xms2200m -Xmx2200m -XX:+AlwaysPreTouch' \
  --build-count 1 --load 'rebuild --rate 5'
```

The script starts one coordinator and one worker, generates `skewed` rows and builds them. `shards 4.0s 25.0x` means that the
phase took 4 s, in which the worker used 25 cores on average. `--load` then runs a `benchmarks/run` command and verifies the
last version. The second example has the heap of a 4 GiB machine, but does not limit the page cache. Run `benchmarks/build`
first. The data takes 0.7 KB per row under `TMPDIR`, and 0.22 KB more for each further version that is kept.

### The report

Standard output is one JSON object, and standard error ends with a table of its main figures.
A query belongs to the window of its intended send time. `load` has one window.
`rebuild` has `idle`, `build` (from the submission until the new version answers) and `after`.

| Field | Meaning |
|---|---|
| `windows.NAME.all` | query count, error count, p50, p90, p99, p99.9 and maximum in ms, mean and maximum hit count |
| `windows.NAME.groups` | the same by type (`knn`, `single_knn` without the bursts, `radius`, `cube`, `partial_box`) and by probe (`repeated`, `unique`); `unique` is divided into `ordinary`, `distant` and `burst` |
| `windows.NAME.answers_per_second` | the answers that arrived within the window |
| `windows.NAME.steps` | with `--explain`: p50, p90 and p99 of the explanations' figures, for single queries and for bursts; `client_ms` is the latency outside the receiving node's search |
| `windows.NAME.send_delay_p99_ms` | how late the benchmark itself sent queries; part of the latency |
| `windows.NAME.error_counts`, `version_counts` | failed queries by error code; answers by version |
| `answer_check` | the equal and the different answers, and their distinct queries in total and by version and type |
| `membership` | how often a worker was declared down and the leader changed. The status is polled every second, which misses shorter outages; the coordinators log each one as `is down: no heartbeat` |
| `rebuild.wall_seconds` | from the submission until the build is reported committed (polled every 50 ms) and its version has answered a query |
| `rebuild.build` | the build's final status, with `phase_seconds`, `network_bytes` and `tree_digest` |
| `rebuild.verify`, `rebuild.verify_seconds` | the result of `--verify`, which runs after the load has stopped |

The exit code is 1 if an answer differs from the scan, a scan or the verification fails, the build does not commit, or
every query of a window fails. Other query errors are only counted.
