# Baseline

The tag `baseline` is commit `f4784f05df32cc47babb15f57a323361670f668f`: the first version that imports, builds on a cluster,
commits and answers exactly. Speed work is measured against it with a command that runs unchanged on it and on later
commits:

```sh
benchmarks/rebuild-local 10000000 8
```

Its last line is `rebuild_wall_seconds`. [docs/performance.md](../docs/performance.md) has the comparisons.

## First runs on separate machines

All figures are measured: one-core 4 GiB AMD EPYC virtual machines, 3 one-core coordinators, TLS, `skewed` rows, data on
the root disk. Their network runs through tunnels that use the machine's own core.

| Run | Wall, s | scan | train | partition | shards | commit |
|---|---|---|---|---|---|---|
| 20M rows, 8 workers (commit f0080c5), first build, no load | 62.0 | 3.8 | 7.6 | 7.5 | 42.1 | 0.6 |
| The same, second build, standard load | 66.9 | 5.8 | 3.5 | 3.3 | 53.7 | 0.3 |
| 200M rows, 40 workers, first build, no load | 109.2 | 7.0 | 20.4 | 6.2 | 73.4 | 1.8 |
| The same, second build, standard load | 150.8 | 4.2 | 26.1 | 11.3 | 107.9 | 1.0 |

Under load the p99 of the queries was 4.2 s while idle and 4.5 s during the 200M build; the bursts of 40 probes set it.
